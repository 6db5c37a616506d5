"""Open faults of the part store. The README's known issues describe them."""

import pytest

from harness.disk_faults import copy_directory, flip_bit, list_segment_files
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.waiting import wait_until


@pytest.mark.xfail(
    reason="only accept-loss combines damaged copies", strict=False, raises=AssertionError
)
def test_copies_that_are_damaged_in_different_blocks_heal_without_a_command(new_cluster):
    new_cluster.bring_up("--shards", 1)
    _, paths = save_merged_part(new_cluster, event_count=5000)
    new_cluster.run_command("local", "stop", *NODE_NAMES)
    for index, (name, path) in enumerate(zip(NODE_NAMES, paths, strict=True)):
        flip_bit(path, path.stat().st_size * (index + 1) // 8)
        for segment_path in list_segment_files(new_cluster.get_data_directory(name)):
            segment_path.unlink()
    new_cluster.start_processes(*NODE_NAMES)
    for name in NODE_NAMES:
        wait_until(new_cluster.get_api(name).is_ready, name)
    new_cluster.run_command("verify")


@pytest.mark.xfail(
    reason="every inserted row in the lost range counts", strict=False, raises=AssertionError
)
def test_uncommitted_rows_do_not_count_as_salvaged(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    events, paths = save_merged_part(new_cluster)
    new_cluster.run_command("local", "down")
    copy_directory(new_cluster.directory, tmp_path / "copy")
    # The return to the copy makes this a part of the cluster that has never committed.
    new_cluster.bring_up()
    uncommitted_bytes = save_merged_part(new_cluster)[1][0].read_bytes()
    new_cluster.run_command("local", "down")
    copy_directory(tmp_path / "copy", new_cluster.directory)
    new_cluster.bring_up()
    new_cluster.run_command("local", "stop", *NODE_NAMES)
    for path in paths:
        for lost_path in (path, *list_segment_files(path.parents[1])):
            lost_path.unlink()
    (paths[0].parents[1] / "quarantine" / "unknown.data").write_bytes(uncommitted_bytes)
    new_cluster.start_processes(*NODE_NAMES)
    for name in NODE_NAMES:
        wait_until(new_cluster.get_api(name).is_ready, name)

    report = new_cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert report["lost_events"] == len(events)
