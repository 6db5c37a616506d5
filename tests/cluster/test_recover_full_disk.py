"""`recover` beside a replica that has no space to quarantine its parts."""

import pytest

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.single_shard import NODE_NAMES
from harness.small_disks import fill_disk, reserve_cluster_with_small_disks
from test_full_disk import SKIP_REASON, save_unjournaled_parts

pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))


def test_recover_completes_beside_a_full_holder_of_merged_inserts(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        events = save_unjournaled_parts(cluster, tmp_path / "manifests")
        # The reuse of a segment also overwrites the records of merged parts.
        for path in disk_faults.list_segment_files(cluster.get_data_directory("node-0")):
            path.write_bytes(bytes(path.stat().st_size))
        fill_disk(cluster, "node-2")
        erase_etcd(cluster)
        cluster.start_processes(*NODE_NAMES)
        cluster.run_command("recover", "--timeout=8", "--grace=2")
        assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_completes_beside_a_full_holder_that_crashed(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        cluster.kill_processes("node-1")
        api, events = cluster.get_api(), []
        for _ in range(200):
            batch = make_batch(5)
            api.save_events(batch)
            events.extend(batch)
        cluster.kill_processes("node-0", "node-2")
        fill_disk(cluster, "node-2")
        erase_etcd(cluster)
        cluster.start_processes(*NODE_NAMES)
        cluster.run_command("recover", "--timeout=8", "--grace=2")
        assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_uses_the_only_intact_copy_on_a_full_node(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        events = save_unjournaled_parts(cluster, tmp_path / "manifests")
        other_directory = cluster.get_data_directory("node-0")
        for path in disk_faults.list_segment_files(other_directory):
            path.write_bytes(bytes(path.stat().st_size))
        for path in disk_faults.list_part_files(other_directory):
            disk_faults.flip_bit(path, 100)
        fill_disk(cluster, "node-2")
        erase_etcd(cluster)
        cluster.start_processes(*NODE_NAMES)
        cluster.run_command("recover", "--timeout=8", "--grace=2")
        assert_stored_once(cluster.get_api().export_events(), events)
