"""Queries over each shipment's last event, and the conditions ne and match."""

import datetime
import json
import random

import pytest

from harness.events import format_time, make_event
from harness.operations import list_shard_ids, run_operation
from harness.query_model import (
    QueryModel,
    draw_aggregate_query,
    draw_events,
    draw_filter,
    format_zoned_time,
)


@pytest.fixture
def api(cluster):
    """The tests count every shipment, so they cannot use the shared cluster."""
    return cluster.get_api(cluster.list_replica_nodes(0)[0])


def send_query(api, query):
    return api.run_query("/v1/query", query, consistency="strong")


def read_pages(apis, query, limit):
    cursor = None
    while True:
        page = send_query(random.choice(apis), query | {"limit": limit, "cursor": cursor})
        page = page.parse_json()
        assert page["events"] or cursor is None, "a cursor led to an empty page"
        yield page["events"]
        if (cursor := page.get("next_cursor")) is None:
            return


def list_events(api, query, limit=10_000):
    return [event for page in read_pages([api], query, limit) for event in page]


def list_ids(api, **query):
    return sorted(event["shipment_id"] for event in list_events(api, query))


def add_new_members(rng, query):
    def negate_some(conditions):
        return {
            name: {"ne": condition} if rng.random() < 0.4 else condition
            for name, condition in conditions.items()
        }

    query["where"] = negate_some(query["where"])
    if rng.random() < 0.8:
        query |= {"source": "latest", "latest_where": negate_some(draw_filter(rng)["where"])}
    return query


def test_random_queries_equal_sqlite(cluster, api):
    rng = random.Random(2)
    model = QueryModel()
    for round_index in range(40):
        events = draw_events(rng, round_index, 2000 if round_index < 3 else 50)
        api.save_events(events)
        model.add_events(events)
        if round_index == 20:
            run_operation(cluster, "shard", "split", list_shard_ids(cluster)[0])
        query = add_new_members(rng, draw_aggregate_query(rng))
        model.check_rows(query, send_query(api, query).parse_json()["rows"])
        query = add_new_members(rng, draw_filter(rng))
        model.check_events(query, list_events(api, query, rng.choice([90, 700, 10_000])))


def test_scan_returns_each_shipment_once_beside_new_events_and_a_split(cluster, api):
    ids = [f"S{number}" for number in range(300)]
    api.save_events([make_event(shipment_id, 0) for shipment_id in ids])
    apis = [cluster.get_api(name) for name in cluster.list_replica_nodes(1)]
    returned_ids = []
    for index, page in enumerate(read_pages(apis, {"source": "latest"}, 30)):
        assert [event["event_time"] for event in page] == [format_time(index)] * 30
        returned_ids += [event["shipment_id"] for event in page]
        api.save_events([make_event(shipment_id, index + 1) for shipment_id in ids])
        if index == 2:
            run_operation(cluster, "shard", "split", list_shard_ids(cluster)[0])
    assert sorted(returned_ids) == sorted(ids)


def test_large_events_exceed_the_window_and_the_page_size(api):
    rng = random.Random(3)
    ids = [f"S{number:03}" for number in range(400)]
    for time in (2, 1):
        for start in range(0, len(ids), 100):
            api.save_events(
                [
                    make_event(shipment_id, time, step=time, note=rng.randbytes(20_000).hex())
                    for shipment_id in ids[start : start + 100]
                ]
            )
    pages = list(read_pages([api], {"source": "latest"}, 10_000))
    assert len(pages) >= 4
    found = sorted((event["shipment_id"], event["step"]) for page in pages for event in page)
    assert found == [(shipment_id, 2) for shipment_id in ids]
    groups = send_query(api, {"source": "latest", "group_by": ["step"]}).parse_json()["rows"]
    assert groups == [{"step": 2, "count": len(ids)}]


def test_default_to_excludes_a_planned_event(api):
    tomorrow = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    planned = {"event_time": format_zoned_time(tomorrow), "status": "planned"}
    for shipment_id in "AB":
        event = make_event(shipment_id, 1, status="picked_up")
        api.save_events([event, event | planned])
    for members, expected_status in (
        ({}, "picked_up"),
        ({"to": "2200-01-01T00:00:00Z"}, "planned"),
    ):
        events = list_events(api, {"source": "latest"} | members, limit=1)
        assert [event["status"] for event in events] == [expected_status] * 2


def test_match_needs_one_element_to_meet_every_condition(api):
    order, bill = {"type": "PO", "value": "45"}, {"type": "BOL", "value": 45}
    api.save_events(
        [
            make_event("array", 1, references=[bill, order]),
            make_event("crossed", 1, references=[bill, order | {"value": 46}]),
            make_event("long", 1, references=[bill] * 2000 + [order]),
            make_event("nested", 1, references=[{"status": 3, "items": [{"sku": "A"}]}]),
            make_event("none", 1),
            make_event("object", 1, references=order),
            make_event("scalars", 1, references=["PO", 45, None]),
        ]
    )
    match = {"match": {"type": "PO", "value": 45}}
    for condition, expected_ids in (
        (match, ["array", "long", "object"]),
        ({"ne": match}, ["crossed", "nested", "none", "scalars"]),
        ({"match": {"value": {"gt": 45}}}, ["crossed"]),
        ({"match": {"type": {"ne": ["PO", "BOL"]}}}, ["nested"]),
        ({"match": {"status": 3, "items": {"match": {"sku": "A"}}}}, ["nested"]),
    ):
        assert list_ids(api, where={"references": condition}) == expected_ids, condition


def test_ambiguous_number_is_refused_only_if_it_decides(api):
    api.save_events(
        [
            make_event("A", 1, size="12,5", boxes=[{"size": "12,5"}, {"size": 20}]),
            make_event("B", 1, size=3, boxes=[{"size": "12,5", "fragile": True}]),
        ]
    )
    large = {"gt": 10}
    for where in (
        {"size": {"ne": large}},
        {"boxes": {"match": {"size": large}}},
        {"boxes": {"ne": {"match": {"size": large}}}},
    ):
        assert "12,5" in send_query(api, {"where": where}).parse_error(400)["message"]
    assert list_ids(api, where={"size": {"ne": large}, "shipment_id": {"ne": "A"}}) == ["B"]
    assert list_ids(api, where={"boxes": {"match": {"size": large, "fragile": None}}}) == ["A"]


def test_bad_query_names_its_cause(api):
    api.save_events([make_event("A", 1), make_event("B", 1)])
    latest = {"source": "latest"}
    cursor = send_query(api, {"limit": 1}).parse_json()["next_cursor"]
    latest_cursor = send_query(api, latest | {"limit": 1}).parse_json()["next_cursor"]
    for query, expected_text in (
        ({"latest_where": {}}, '"source": "latest"'),
        ({"source": "newest"}, "newest"),
        (latest | {"order": "desc"}, "order"),
        (latest | {"cursor": cursor}, "this source"),
        ({"cursor": latest_cursor}, "this source"),
        (latest | {"latest_where": {"event_time": {"lt": "soon"}}}, "latest_where"),
        (latest | {"latest_where": {"day": "2026-03-05"}}, "time buckets"),
        ({"where": {"size": {"ne": 1, "gt": 0}}}, "only operator"),
        ({"where": {"status": {"match": {"code": 1}}}}, "known field"),
        ({"where": {"items": {"match": 1}}}, "an object"),
    ):
        assert expected_text in send_query(api, query).parse_error(400)["message"], query
    condition = 1
    for _ in range(200):
        condition = {"ne": condition}
    assert "nested" in send_query(api, {"where": {"size": condition}}).parse_error(413)["message"]


def test_command_finds_the_undelivered_shipments_without_a_recent_scan(cluster, api):
    api.save_events(
        [
            make_event(shipment_id, time, status=status)
            for shipment_id, statuses in {"done": "ad", "late": "ab", "moving": "abc"}.items()
            for time, status in enumerate(statuses)
        ]
    )
    conditions = ["--latest-where=status!=d", f"--latest-where=event_time<{format_time(2)}"]
    result = cluster.run_command("query", "--latest", *conditions, "--consistency=strong", "--json")
    assert [event["shipment_id"] for event in json.loads(result.stdout)["events"]] == ["late"]
