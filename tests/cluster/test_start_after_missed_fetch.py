"""A journal may list parts that its node had not fetched yet, so their absence is no warning."""

from harness.disk_faults import list_part_files, list_segment_files
from harness.single_shard import save_merged_part


def test_missing_part_of_the_journal_is_not_reported_as_a_loss(new_cluster):
    new_cluster.bring_up("--shards", 1)
    save_merged_part(new_cluster)
    new_cluster.run_command("local", "stop", "node-0")
    directory = new_cluster.get_data_directory("node-0")
    for path in list_part_files(directory) + list_segment_files(directory):
        path.unlink()
    new_cluster.start_processes("node-0")
    new_cluster.wait_until_healthy()
    [line] = [
        line for line in new_cluster.read_log("node-0").splitlines() if "listed_parts" in line
    ]
    assert "had not fetched yet" in line
    assert "info" in line.lower() and "warn" not in line.lower()
