"""Open bugs of rows that are inserted again."""

import os
import signal

from harness.etcd import erase_etcd
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue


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
