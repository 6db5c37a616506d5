"""The semantics and limits of POST /v1/query, and the output of `waybill query` and `get`."""

import csv
import fractions
import io
import json
import random
import uuid

import pytest

from harness.events import format_time, make_batch, make_event, make_shipment_id

JSON_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture
def customer():
    """A customer_id that separates one test's events from the others."""
    return uuid.uuid4().hex


def post_query(api, customer, **members):
    members["where"] = {"customer_id": customer} | members.get("where", {})
    return api.run_query("/v1/query", members, consistency="strong")


def run_query_command(cluster, customer, *flags, **options):
    flags = ["--consistency=strong", f"--where=customer_id={customer}", *flags]
    return cluster.run_command("query", *flags, **options)


def test_sums_are_correctly_rounded(api, customer):
    rng = random.Random(1)
    numbers = [rng.uniform(-1, 1) * 10 ** rng.randint(-30, 300) for _ in range(200)]
    numbers += [-number for number in numbers] + [0.1] * 10
    events = make_batch(len(numbers), customer_id=customer)
    api.save_events(
        [event | {"weight_kg": number} for event, number in zip(events, numbers, strict=True)]
    )
    exact_sum = sum(map(fractions.Fraction, numbers))
    response = post_query(api, customer, aggregates=["sum:weight_kg", "avg:weight_kg"])
    assert response.parse_json()["rows"] == [
        {"sum:weight_kg": float(exact_sum), "avg:weight_kg": float(exact_sum / len(numbers))}
    ]


def test_groups_are_sorted_and_large_integers_keep_their_digits(api, customer):
    values = [None, False, True, -1, 9, 10, 10**30, 10**30 + 1, "10", "9", [1], {"a": 1}]
    api.save_events([make_event(make_shipment_id(), customer_id=customer, x=x) for x in values])
    rows = post_query(api, customer, group_by=["x"]).parse_json()["rows"]
    assert json.dumps(rows) == json.dumps([{"x": x, "count": 1} for x in values])
    response = post_query(api, customer, where={"x": {"gt": 10**30}}, aggregates=["max:x", "count"])
    assert response.parse_json()["rows"] == [{"max:x": 10**30 + 1, "count": 1}]


def test_unknown_member_lists_the_accepted_ones(api):
    message = api.run_query("/v1/query", {"filter": {}}).parse_error(400)["message"]
    assert (
        'unknown parameter "filter"; accepted: where, latest_where, group_by, aggregates, token'
        in message
    )


def test_group_limits_are_refusals(api, customer):
    for _ in range(10):
        api.save_events(make_batch(10_000, customer_id=customer))
    assert len(post_query(api, customer, group_by=["shipment_id"]).parse_json()["rows"]) == 100_000
    api.save_events(make_batch(1, customer_id=customer))
    error = post_query(api, customer, group_by=["shipment_id"]).parse_error(413)
    assert "100000 groups" in error["message"]

    body = json.dumps({"where": {"customer_id": customer}, "group_by": ["shipment_id", "minute"]})
    response = api.send_request("POST", "/v1/query", body, JSON_HEADERS, timeout_ms=1)
    error = response.parse_json(503)["error"]
    assert "timeout_ms" in error["message"]
    assert error["retryable"] is False and "Retry-After" not in response.headers


def test_large_events_shorten_pages_and_exceed_the_group_memory(api, customer):
    events = [
        make_event(make_shipment_id(), index, customer_id=customer, text=f"{index:0900000}")
        for index in range(40)
    ]
    api.save_events(events)
    assert "30 MiB" in post_query(api, customer, group_by=["text"]).parse_error(413)["message"]
    pages = [post_query(api, customer).parse_json()]
    while "next_cursor" in pages[-1]:
        pages.append(post_query(api, customer, cursor=pages[-1]["next_cursor"]).parse_json())
    assert [page["events"] for page in pages] == [
        events[index : index + 4] for index in range(0, 40, 4)
    ]


def test_query_command_prints_groups(shared_cluster, api, customer):
    api.save_events(
        [
            make_event("a", 0, customer_id=customer, status="lost", weight_kg=1),
            make_event("b", 1, customer_id=customer, status="lost", weight_kg=2),
            make_event("c", 3600, customer_id=customer, status=None),
        ]
    )
    flags = ["--group-by=status,hour", "--aggregates=count,avg:weight_kg", "--timezone=Asia/Tokyo"]
    assert run_query_command(shared_cluster, customer, *flags).stdout.splitlines() == [
        "STATUS  HOUR                              COUNT  AVG:WEIGHT_KG",
        "-       2026-03-05T10:00:00.000000+09:00  1      -",
        "lost    2026-03-05T09:00:00.000000+09:00  2      1.5",
    ]
    assert run_query_command(shared_cluster, customer, *flags, "--csv").stdout.splitlines() == [
        "status,hour,count,avg:weight_kg",
        ",2026-03-05T10:00:00.000000+09:00,1,",
        "lost,2026-03-05T09:00:00.000000+09:00,2,1.5",
    ]
    flags = ["--where=weight_kg>1", "--where=status=lost,delivered", "--aggregates=count", "--json"]
    assert json.loads(run_query_command(shared_cluster, customer, *flags).stdout) == {
        "rows": [{"count": 1}]
    }
    result = run_query_command(
        shared_cluster, customer, "--aggregates=avg:city", expected_exit_code=1
    )
    assert "city is not a number field" in result.stderr


def test_query_command_follows_cursors(shared_cluster, api, customer):
    events = make_batch(2500, customer_id=customer, serial=10**30 + 1)
    api.save_events(events)
    assert json.loads(run_query_command(shared_cluster, customer, "--json").stdout) == {
        "events": events
    }
    table = run_query_command(shared_cluster, customer)
    assert len(table.stdout.splitlines()) == 101
    flags = [
        "--cursor",
        table.stderr.split()[-1],
        "--limit=2",
        "--csv",
        "--fields=event_time,serial",
    ]
    assert run_query_command(shared_cluster, customer, *flags).stdout.splitlines() == [
        "event_time,serial",
        *(f"{format_time(index)},{10**30 + 1}" for index in (100, 101)),
    ]


def test_csv_and_tables_keep_text_inert(shared_cluster, api, customer):
    fields = {"description": '=HYPERLINK("x")', "city": 'a,"b"\nc', "facility": "\x1b[2J"}
    extra_fields = {"box": {"tags": ["x", {}]}, "note": 'a"b', "serial": 10**30 + 1}
    fields |= {"customer_id": customer, "latitude": -1.5}
    event = make_event(make_shipment_id(), **fields, **extra_fields)
    api.save_events([event])
    for command in (["get", event["shipment_id"]], ["query", f"--where=customer_id={customer}"]):
        output = shared_cluster.run_command(*command, "--consistency=strong", "--csv").stdout
        [row] = csv.DictReader(io.StringIO(output))
        assert row["description"] == "'" + fields["description"]
        assert (row["city"], row["latitude"], row["carrier"]) == (fields["city"], "-1.5", "")
        assert json.loads(row["extra_fields"]) == extra_fields
        table = shared_cluster.run_command(*command, "--consistency=strong").stdout
        assert len(table.splitlines()) == 2 and "\x1b" not in table
