"""An export has equal times in the timeline's order."""

from harness.events import make_event, make_shipment_id

START_SECONDS = -500 * 86_400  # No other test writes to this day.


def save_ties(api, time_index, event_count, **fields):
    """Return the events, and the parameters of an export of only those."""
    shipment_id = make_shipment_id()
    seconds = START_SECONDS + time_index
    events = [
        make_event(shipment_id, seconds, status=f"step-{index}", **fields)
        for index in range(event_count)
    ]
    api.save_events(events[: event_count // 2])
    api.save_events(events[event_count // 2 :])
    end_time = make_event(shipment_id, seconds + 1)["event_time"]
    return events, {"from": events[0]["event_time"], "to": end_time}


def test_export_has_the_timeline_order(api):
    events, time_range = save_ties(api, 0, 30)
    assert api.export_events(**time_range) == events
    response = api.get_response("/v1/export", **time_range)
    assert response.headers["Waybill-Cursor-Format"] == "e2"


def test_export_has_the_order_of_ties_that_fill_several_pages(api):
    events, time_range = save_ties(api, 10, 60, text="x" * 100_000)
    assert api.export_events(**time_range) == events
