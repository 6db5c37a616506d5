"""Open bugs beside a full disk. The README's known issues describe each."""

import pytest

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.known_issues import mark_known_issue
from harness.single_shard import NODE_NAMES
from test_full_disk import (
    SKIP_REASON,
    fill_disk,
    reserve_cluster_with_small_disks,
    save_unjournaled_parts,
)

pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))


@mark_known_issue("nothing shows that a merge has replaced the unlisted parts of the full replica")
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


@mark_known_issue("the shard's restore waits for the quarantine entries of the full replica")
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
