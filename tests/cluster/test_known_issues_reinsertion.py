"""Open bugs of rows that are inserted again."""

import os
import signal

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import run_operation
from harness.single_shard import save_merged_part
from harness.snapshots import quarantine_parts


@mark_known_issue("the feed sorts by commit version, and a reinserted row gets a new one")
def test_feed_keeps_the_order_of_a_shipment_after_recover(new_cluster):
    cluster, event_count = new_cluster, 12
    cluster.bring_up("--shards", 1)
    api, pids = cluster.get_api(), cluster.get_pids()
    for index in range(event_count):
        api.save_events([make_event("S1", index, event_id=str(index))])
    for pid in pids.values():  # Before a merge takes the insert parts.
        os.kill(pid, signal.SIGSTOP)
    cluster.kill_processes(*pids)
    erase_etcd(cluster)
    cluster.start_processes(*pids)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    changes = api.get_response("/v1/changes", start="oldest").parse_json()["changes"]
    indexes = [int(change["event"]["event_id"]) for change in changes]
    assert sorted(indexes) == list(range(event_count))
    with expect_known_issue():
        assert indexes == sorted(indexes)


@mark_known_issue("each entry is restored by itself, without the erasures of the others")
def test_foreign_quarantine_entries_return_no_erased_event(new_cluster, tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        events, _ = save_merged_part(source)
        erase_shipments(source.get_api(), [events[0]["shipment_id"]])
        run_operation(source, "backup", tmp_path / "backups")
        expected_count = source.get_api().count_events()
    new_cluster.bring_up("--shards", 1)
    quarantine_parts(new_cluster, list_stored_parts(tmp_path / "backups").values())
    new_cluster.run_command("quarantine", "restore", "--allow-foreign")
    with expect_known_issue():
        assert new_cluster.get_api().count_events() == expected_count
