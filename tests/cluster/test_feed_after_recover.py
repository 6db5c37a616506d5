"""The events that `recover` inserts again keep their positions in the change feed."""

import os
import signal

from harness.etcd import erase_etcd
from harness.events import make_event

EVENT_COUNT = 12


def read_event_ids(api, **parameters):
    """Return the ids of all changes, and the next cursor. Each page ends within the shipment."""
    event_ids = []
    while True:
        page = api.get_response("/v1/changes", limit=5, **parameters).parse_json()
        parameters = {"cursor": page["next_cursor"]}
        if not page["changes"]:
            return event_ids, page["next_cursor"]
        event_ids += [int(change["event"]["event_id"]) for change in page["changes"]]


def save_events_and_recover(cluster, event_ids):
    api, pids = cluster.get_api(), cluster.get_pids()
    for event_id in event_ids:
        # The times descend, so that their order cannot stand in for that of the commits.
        api.save_events([make_event("S1", -event_id, event_id=str(event_id))])
    for pid in pids.values():  # Before a merge takes the insert parts.
        os.kill(pid, signal.SIGSTOP)
    cluster.kill_processes(*pids)
    erase_etcd(cluster)
    cluster.start_processes(*pids)
    cluster.run_command("recover")
    cluster.wait_until_healthy()


def test_feed_keeps_the_order_of_a_shipment_after_recover(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    for end_id in EVENT_COUNT, 2 * EVENT_COUNT:
        save_events_and_recover(cluster, range(end_id - EVENT_COUNT, end_id))
        event_ids, cursor = read_event_ids(api, start="oldest")
        assert event_ids == list(range(end_id))
    api.save_events([make_event("S1", 1, event_id="99")])
    page = api.get_response("/v1/changes", cursor=cursor, wait_ms=10_000).parse_json()
    assert [change["event"]["event_id"] for change in page["changes"]] == ["99"]
