"""Names that differ from a stored or a known one only in their spelling."""

from harness.events import format_time, make_event


def send_query(api, **members):
    return api.run_query("/v1/query", members, consistency="strong")


def test_extra_field_wins_over_the_event_time_of_another_spelling(api):
    api.save_events(
        [
            make_event("A", 10, Event_Time=format_time(1)),
            make_event("B", 1, Event_Time=format_time(20)),
            make_event("C", 10, Event_Time="morning"),
            make_event("D", 1),
        ]
    )
    for condition, expected_ids in (
        (format_time(1), ["D", "A"]),
        ({"lt": format_time(2)}, ["D", "A"]),
        ("morning", ["C"]),
        ("evening", []),
    ):
        events = send_query(api, where={"Event_Time": condition}).parse_json()["events"]
        assert [event["shipment_id"] for event in events] == expected_ids
    error = send_query(api, where={"Event Time": "morning"}).parse_error(400)
    assert "morning" in error["message"]
