"""Names that differ from a stored or a known one only in their spelling."""

from harness.events import format_time, make_event
from harness.releases import get_release_binary
from harness.upgrades import replace_binary, start_release_1_cluster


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


def test_extra_time_field_is_refused_in_cluster_version_2(new_cluster):
    new_cluster.bring_up("--shards", 1, "--binary", get_release_binary(2))
    replace_binary(new_cluster)
    api = new_cluster.get_api()
    api.save_events([make_event("A", 1, Event_Time=format_time(2))])
    error = send_query(api, where={"Event_Time": format_time(1)}).parse_error(400)
    assert "upgrade finalize" in error["message"]
    assert len(send_query(api, where={"Event Time": format_time(1)}).parse_json()["events"]) == 1


def test_any_other_letter_case_is_refused_in_cluster_version_1(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    api = new_cluster.get_api()
    fields = {
        "Carrier": "north",
        "serviceLevel": "express",
        "Pieces": 3,
        "boxes": "3",
        "To": {"zip": "10115"},
    }
    api.save_events([make_event("A", **fields)])
    for members in (
        {"where": {"carrier": "north"}},
        {"where": {"ServiceLevel": "express"}},
        {"where": {"to.zip": "10115"}},
        {"aggregates": ["sum:pieces"]},
        {"aggregates": ["sum:boxes"]},
        {"group_by": ["pieces"]},
    ):
        assert "upgrade finalize" in send_query(api, **members).parse_error(400)["message"]
    assert send_query(api, where={"carrier": "south"}).parse_json()["events"] == []
