"""Known faults of a restore that fails or is cancelled."""

from harness.backups import get_failure, list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.disk_faults import flip_bit
from harness.known_issues import mark_known_issue
from harness.operations import (
    cancel_operation,
    run_operation,
    save_bulk_events,
    set_settings,
    submit_operation,
)
from harness.single_shard import save_merged_part
from harness.upgrades import restart_processes, start_release_1_cluster
from harness.waiting import wait_until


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


@mark_known_issue("the operation keeps the counts of the coordinator's last poll")
def test_cancelled_restore_counts_every_inserted_event(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        save_bulk_events(source)
        run_operation(source, "backup", directory)
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    set_settings(cluster, max_transfer_rate="2MiB/s")
    operation_id = submit_operation(cluster, "restore", directory)
    wait_until(api.count_events, "a restored event")
    assert cancel_operation(cluster, operation_id)["restore"]["inserted"] == api.count_events()
