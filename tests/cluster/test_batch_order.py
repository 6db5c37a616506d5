"""Events of one batch with equal times keep the order of the batch."""

from harness.events import make_event, make_shipment_id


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
