"""Events with equal times keep the order of their batch, or of the command's input."""

import pytest

from harness.events import encode_ndjson, make_event, make_shipment_id


def test_ties_within_a_batch_keep_its_order(api):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, status=f"step-{index}") for index in range(30)]
    batch = []
    for index, event in enumerate(events[:20]):
        # Between the ties, the batch has enough for several requests to the shard.
        batch += [event, make_event(shipment_id, -1 - index, text="x" * 200_000)]
    api.save_events([*batch, events[0]])
    # The versions of later batches must be above all of the first one's.
    for event in events[20:]:
        api.save_events([event])
    parameters = {"from": events[0]["event_time"]}
    assert api.get_timeline(shipment_id, **parameters)["events"] == events
    assert api.get_latest([shipment_id])[shipment_id] == events[-1]


def test_large_ties_within_a_batch_keep_its_order(api):
    # The small last event has a request of its own, which can overtake the others.
    sizes = [1_000_000] * 3 + [100_000]
    for _ in range(8):
        shipment_id = make_shipment_id()
        api.save_events(
            [
                make_event(shipment_id, status=f"step-{index}", text="x" * size)
                for index, size in enumerate(sizes)
            ]
        )
        statuses = [event["status"] for event in api.get_timeline(shipment_id)["events"]]
        assert statuses == [f"step-{index}" for index in range(len(sizes))]


def test_ingest_keeps_the_order_of_equal_times_across_batches(shared_cluster):
    shipment_id = make_shipment_id()
    event_ids = [str(index) for index in range(90)]
    events = [make_event(shipment_id, event_id=event_id) for event_id in event_ids]
    shared_cluster.run_command("ingest", "-", "--batch-size=1", input_text=encode_ndjson(events))
    stored = shared_cluster.run_json_command("get", shipment_id, "--consistency=strong")["events"]
    assert [event["event_id"] for event in stored] == event_ids


@pytest.mark.parametrize("order", ["asc", "desc"])
@pytest.mark.parametrize("kind", ["timeline", "scan"])
def test_cursor_within_ties_stays_valid_beside_new_ones(api, kind, order):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, status=f"step-{index}") for index in range(9)]
    api.save_events(events[:6])
    parameters = {"limit": 2, "order": order, "consistency": "strong"}
    returned_events = []
    for new_event in events[6:]:
        if kind == "timeline":
            page = api.get_timeline(shipment_id, **parameters)
        else:
            query = {"where": {"shipment_id": shipment_id}, **parameters}
            page = api.run_query("/v1/query", query).parse_json()
        returned_events += page["events"]
        parameters["cursor"] = page.get("next_cursor")
        api.save_events([new_event])
    assert returned_events == (events[:6] if order == "asc" else events[5::-1])
