"""Lookups that a replica answers from the decoded rows of its insert parts."""

from harness.erasure import erase_shipments
from harness.events import make_event, make_shipment_id

# Rows in so many insert parts, read so often, make a replica decode those parts.
EVENT_COUNT = 25
LOOKUP_COUNT = 10


def test_decoded_rows_give_the_same_pages_and_obey_an_erasure(shared_cluster):
    api = shared_cluster.get_api()
    # Some of the shipments are on the node's own replica, which then gets all of their lookups.
    for shipment_id in [make_shipment_id() for _ in range(6)]:
        events = [make_event(shipment_id, 0, event_id=str(index)) for index in range(EVENT_COUNT)]
        for event in events:
            api.save_events([event])
        for _ in range(LOOKUP_COUNT):
            timeline = api.get_timeline(shipment_id)["events"]
            assert [row["event_id"] for row in timeline] == [row["event_id"] for row in events]
        first_page = api.get_timeline(shipment_id, order="desc", limit=15)
        last_page = api.get_timeline(shipment_id, order="desc", cursor=first_page["next_cursor"])
        assert first_page["events"] + last_page["events"] == timeline[::-1]
        erase_shipments(api, [shipment_id])
        assert api.get_timeline(shipment_id)["events"] == []
