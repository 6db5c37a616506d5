"""Open faults of the part store. The README's known issues describe them."""

import pytest

from harness.disk_faults import flip_bit, list_segment_files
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
