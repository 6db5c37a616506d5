"""Known faults of the restore of a damaged backup."""

from harness.backups import get_failure, list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.disk_faults import flip_bit
from harness.known_issues import mark_known_issue
from harness.operations import run_operation
from harness.single_shard import save_merged_part
from harness.upgrades import restart_processes, start_release_1_cluster


@mark_known_issue("release 1 ends its task at the first damaged block")
def test_restore_by_release_1_nodes_continues_after_a_damaged_block(new_cluster, tmp_path):
    directory = tmp_path / "backups"
    with reserve_cluster(tmp_path / "source") as source:
        start_release_1_cluster(source, "--shards", 1)
        events, _ = save_merged_part(source, event_count=5000)
        run_operation(source, "backup", directory)
    [path] = list_stored_parts(directory).values()
    flip_bit(path, 100)
    start_release_1_cluster(new_cluster, "--shards", 1)
    restart_processes(new_cluster, BINARY_PATH, *new_cluster.list_processes("coordinator"))
    get_failure(new_cluster, "restore", directory)
    assert new_cluster.get_api().count_events() > len(events) / 2
