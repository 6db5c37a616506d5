"""Known faults with damaged segments."""

import os

import pytest

from harness.commands import BINARY_PATH
from harness.etcd import erase_etcd
from harness.events import make_batch, make_event, make_shipment_id
from harness.known_issues import mark_known_issue
from harness.upgrades import restart_processes, start_release_cluster
from harness.waiting import wait_until
from test_damaged_record_header import RECORD_HEADER_BYTES, overwrite_only_record
from test_damaged_segment import damage_segments
from test_last_copies import wait_for_lost_part

DISK_BLOCK_BYTES = 4096
SECTOR_BYTES = 512


@mark_known_issue("the scan takes the record for a purged one, or for one of an earlier generation")
@pytest.mark.parametrize(
    "bytes_by_offset",
    [
        pytest.param({0: bytes(DISK_BLOCK_BYTES)}, id="zeroed_first_block"),
        pytest.param({0: bytes(SECTOR_BYTES)}, id="zeroed_first_sector"),
        pytest.param({0: b"\xff" * RECORD_HEADER_BYTES, 2000: bytes(64)}, id="header_and_payload"),
    ],
)
def test_intact_blocks_of_a_record_without_a_header_are_salvaged(new_cluster, bytes_by_offset):
    # Enough bytes for several blocks of one insert part.
    events = [
        make_event(make_shipment_id(), index, description=os.urandom(256).hex())
        for index in range(1000)
    ]
    overwrite_only_record(new_cluster, events, bytes_by_offset)
    wait_for_lost_part(new_cluster)
    assert new_cluster.run_json_command("accept-loss", "--shard=1", "--yes")["salvaged_events"] > 0


def restart_with_damaged_segments(cluster, output_directory):
    """Restart node-0 with segments whose events its peers have, and assert that it runs."""
    api = cluster.get_api("node-0")
    api.save_events(make_batch(100))
    cluster.kill_processes("node-0")
    damage_segments(cluster, output_directory)
    cluster.start_processes("node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids() or api.is_ready(), "the end of the start")
    assert "node-0" in cluster.get_pids(), cluster.read_log("node-0")[-1000:]


@mark_known_issue("release 2 replicas cannot describe their accepted losses")
def test_node_skips_a_damaged_segment_beside_release_2_replicas(new_cluster, tmp_path):
    start_release_cluster(new_cluster, 2, "--shards", 1)
    restart_processes(new_cluster, BINARY_PATH, "node-0")
    restart_with_damaged_segments(new_cluster, tmp_path)


@mark_known_issue("the survey of recover ignores the marker of a skipped segment")
def test_recover_trusts_a_verified_node_with_a_skipped_segment(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    restart_with_damaged_segments(cluster, tmp_path)
    cluster.wait_until_healthy()
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("verify")
    cluster.kill_processes("node-2")
    erase_etcd(cluster)
    cluster.run_command("recover", "--timeout", 15)
