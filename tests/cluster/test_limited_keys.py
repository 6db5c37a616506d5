"""A limited key gets the answers of a cluster that has only its events and fields."""

import concurrent.futures
import contextlib
import random
import re
import time

import pytest
import yaml

from harness.api import build_timeline_path
from harness.changes import Consumer, save_and_merge_events
from harness.cluster import reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_waybill
from harness.erasure import erase_shipments, retract_events
from harness.events import START_TIME, decode_ndjson, format_time, make_batch, make_event
from harness.snapshots import recover_cluster
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until

LIMIT = {"where": {"customer_id": ["C1", "C2"], "site": "a"}, "fields": ["status", "size", "box"]}
# Each is one of LIMIT's fields in another spelling, or within it.
VISIBLE_NAMES = {"shipment_id", "event_time", *LIMIT["fields"], "Status", "SIZE", "box.side"}
HIDDEN_NAMES = ["customer_id", "Customer ID", "site", "weight_kg", "price", "sizes", "", ".box"]
SHIPMENT_IDS = [f"S{index}" for index in range(12)]
MAX_PAGE_COUNT = 4
WARNING_SEARCH_TIMEOUT_SECONDS = 1
LIMITED_ROUTES = {
    ("get", "/v1/shipments/{id}/events"),
    ("post", "/v1/shipments/latest"),
    ("post", "/v1/query"),
    ("get", "/v1/export"),
}


def is_visible(event):
    return event.get("customer_id") in ("C1", "C2") and event.get("site") == "a"


def project_event(event):
    return {name: value for name, value in event.items() if name in VISIBLE_NAMES}


def draw_event(rng, number):
    # Only the events that are hidden have the last two shipments, or an ambiguous size.
    event = make_event(rng.choice(SHIPMENT_IDS), rng.randrange(8) * 1800, size=number)
    choices = {
        "customer_id": ["C1", "C1", "C2", "C3"],
        "site": ["a", "a", "a", "b"],
        "weight_kg": [1.5, 20],
        "price": ["12,5", 3],
        "sizes": [[1, 2]],
        "": [{"box": 1}],
        "SIZE": [7],
        "box": [{"side": 1}, [{"side": 2}, {"side": 3}]],
        "box.side": [9],
    }
    event |= {name: rng.choice(values) for name, values in choices.items() if rng.random() < 0.9}
    del event["status"]
    event[rng.choice(["status", "Status"])] = rng.choice(["new", "lost", "done"])
    if event["shipment_id"] in SHIPMENT_IDS[-2:]:
        event["site"] = "b"
    if not is_visible(event):
        event |= {"size": f"{number},5", "secret": number}
    return event


def draw_conditions(rng):
    choices = [
        ("shipment_id", rng.sample(SHIPMENT_IDS, 3)),
        (rng.choice(["status", "Status"]), rng.choice(["new", ["lost", None], {"ne": "done"}])),
        (rng.choice(["size", "SIZE"]), rng.choice([{"gte": rng.randrange(400)}, 7, 12.5])),
        ("box", {"match": {"side": rng.randint(1, 4)}}),
        (rng.choice(["box.side", "box[1].side", "box.none", "box[-1]"]), rng.randint(1, 9)),
        ("event_time", {"lt": format_time(rng.randrange(8) * 1800)}),
    ]
    return dict(rng.sample(choices, rng.randint(0, 2)))


def draw_request(rng):
    """Return a path, the parameters, and the body of a POST or None."""
    parameters = {"consistency": "strong"}
    if rng.random() < 0.3:
        parameters["to"] = format_time(rng.randrange(8) * 1800)
    paging = {"limit": rng.choice([2, 5, 30, 1000]), "order": rng.choice(["asc", "desc"])}
    kind = rng.choice(["timeline", "latest", "export", "scan", "scan", "aggregate", "aggregate"])
    if kind == "timeline":
        return build_timeline_path(rng.choice(SHIPMENT_IDS)), parameters | paging, None
    if kind == "latest":
        return "/v1/shipments/latest", parameters, {"shipment_ids": rng.sample(SHIPMENT_IDS, 5)}
    if kind == "export":
        return "/v1/export", parameters | {"partition": f"{rng.randrange(2)}/2"}, None
    query = {"where": draw_conditions(rng)}
    if rng.random() < 0.4:
        query |= {"source": "latest", "latest_where": draw_conditions(rng)}
        del paging["order"]
    if kind == "scan":
        return "/v1/query", parameters | paging, query
    query["group_by"] = rng.sample(["status", "hour", "shipment_id", "box.side"], rng.randint(0, 2))
    query["aggregates"] = ["count", rng.choice(["sum:size", "max:event_time", "count:box.none"])]
    return "/v1/query", parameters, query


def send_read(api, path, parameters, body):
    if body is None:
        return api.get_response(path, **parameters)
    return api.run_query(path, body, **parameters)


def read_pages(api, path, parameters, body):
    """Return the status code and the body of each page, and the cursors."""
    pages, cursors = [], []
    while True:
        response = send_read(api, path, parameters, body)
        pages.append(
            (response.status_code, re.sub(rb'("next_cursor":)"[^"]*"', rb"\1", response.body))
        )
        if b'"next_cursor"' not in response.body or len(pages) == MAX_PAGE_COUNT:
            return pages, cursors
        cursors.append(response.parse_json()["next_cursor"])
        parameters = parameters | {"cursor": cursors[-1]}


def compare_reads(api, reference_api, request):
    """Repeat a read only if one side lacks all warnings, and their search can have timed out."""

    def remove_warnings(pages):
        return [(code, re.sub(rb',"warnings":\[.*\]', b"", body)) for code, body in pages]

    def time_read(client):
        start_time = time.monotonic()
        pages, cursors = read_pages(client, *request)
        return pages, cursors, time.monotonic() - start_time >= WARNING_SEARCH_TIMEOUT_SECONDS

    def read_equal_pages():
        pages, cursors, is_slow = time_read(api)
        expected_pages, _, is_reference_slow = time_read(reference_api)
        if pages != expected_pages and (
            (is_slow and pages == remove_warnings(expected_pages))
            or (is_reference_slow and expected_pages == remove_warnings(pages))
        ):
            return None
        assert pages == expected_pages, request
        return pages, cursors

    return wait_until(read_equal_pages, f"a search for warnings without a timeout for {request}")


def create_key(cluster, **members):
    return cluster.get_api().run_query("/v1/keys", {"role": "read", **members})


def create_limited_api(cluster, **limit):
    return cluster.get_api().copy_with_key(create_key(cluster, **limit).parse_json()["key"])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("limited") / "cluster") as cluster:
        cluster.bring_up("--shards", 2)
        cluster.create_key("admin")
        yield cluster


def test_every_read_equals_that_of_the_visible_events(cluster, new_cluster):
    reference, rng = new_cluster, random.Random(1)
    reference.bring_up("--shards", 2)
    api, reference_api = create_limited_api(cluster, **LIMIT), reference.get_api()
    status_codes, cursor_sizes = [], set()
    # The reads find the events in insert parts, and then in merged ones.
    for first_number in 0, 200:
        events = [draw_event(rng, first_number + index) for index in range(200)]
        if first_number > 0:
            save_and_merge_events(cluster, events)
        cluster.get_api().save_events(events)
        retract_events(cluster.get_api(), [event for event in events[::9] if not is_visible(event)])
        reference_api.save_events(list(map(project_event, filter(is_visible, events))))
        for _ in range(150):
            pages, cursors = compare_reads(api, reference_api, draw_request(rng))
            status_codes.append(pages[0][0])
            cursor_sizes.update(map(len, cursors))
    assert status_codes.count(200) > 200
    assert 400 in status_codes
    assert len(cursor_sizes) == 1


def test_hidden_field_cannot_be_named(cluster):
    api = create_limited_api(cluster, **LIMIT)
    for name in filter(None, HIDDEN_NAMES):
        for query in [
            {"where": {name: {"ne": None}}},
            {"source": "latest", "latest_where": {name: None}},
            {"group_by": [name]},
            {"aggregates": [f"count:{name}"]},
        ]:
            assert name in api.run_query("/v1/query", query).parse_error(403)["message"]
    api.run_query("/v1/query", {"aggregates": ["max:hour"]}).parse_error(403)


def test_every_other_route_is_refused(cluster):
    api = create_limited_api(cluster, where={"customer_id": "C1"})
    document = yaml.safe_load((REPOSITORY_ROOT / "docs/openapi.yaml").read_text())
    accepted_routes = {
        (method, path)
        for path, item in document["paths"].items()
        for method, operation in item.items()
        if "x-required-role" in operation
        and api.send_request(method.upper(), re.sub(r"{\w+}", "1", path)).status_code != 403
    }
    assert accepted_routes == LIMITED_ROUTES


def test_cursor_is_valid_only_for_its_key_and_read(cluster):
    events = [make_event("cursors", carrier="K", size=index, secret=1) for index in range(3)]
    hidden_event = make_event("cursors", carrier="L", size=0)
    admin_api, path = cluster.get_api(), build_timeline_path("cursors")
    consumer = Consumer(admin_api, "now")
    consumer.read_page()
    admin_api.save_events([hidden_event, *events])
    limit = {"where": {"carrier": "K"}, "fields": ["size"]}
    api, other_api = (create_limited_api(cluster, **limit) for _ in range(2))
    cursor = api.get_timeline("cursors", limit=1)["next_cursor"]
    responses = [
        other_api.get_response(path, cursor=cursor),
        api.get_response(path, cursor=admin_api.get_timeline("cursors", limit=1)["next_cursor"]),
        api.get_response(path, cursor=cursor, order="desc"),
        api.get_response(build_timeline_path("S1"), cursor=cursor),
        api.run_query("/v1/query", {"cursor": cursor}),
    ]
    assert len({response.parse_error(400)["message"] for response in responses}) == 1

    lines = api.export_events()
    assert [line.keys() for line in lines] == [{"shipment_id", "event_time", "size"}] * 3

    def format_cursor(change, tie_count):
        time_us = int(START_TIME.timestamp()) * 10**6
        return f"e2{time_us:016x}{change['event_digest']}{b'cursors'.hex()}_{tie_count}"

    stored_changes = consumer.read_all()
    for count, line in enumerate(lines, 1):
        retract_events(admin_api, [line])  # No such event is stored, and the feed has its digest.
        [change] = consumer.read_all()
        assert api.export_events(cursor=format_cursor(change, count)) == lines[count:]
    # A right guess of a hidden event or field gets the answer of a wrong one.
    guesses = *stored_changes[:2], {"event_digest": "1" * 32}
    responses = [
        api.get_response("/v1/export", cursor=format_cursor(guess, 1)) for guess in guesses
    ]
    assert len({response.parse_error(400)["message"] for response in responses}) == 1


def test_export_resumes_after_an_erased_shipment_and_within_large_ties(cluster):
    admin_api = cluster.get_api()
    consumer = Consumer(admin_api, "now")
    consumer.read_page()
    events = [make_event(f"resumed-{index}", carrier="R") for index in range(20)]
    events += [make_event("large", carrier="R", label=str(index) * 900_000) for index in range(8)]
    admin_api.save_events(events)
    api = create_limited_api(cluster, where={"carrier": "R"})
    changes = consumer.read_all()
    erase_shipments(admin_api, ["resumed-7"])
    time_us = int(START_TIME.timestamp()) * 10**6
    for event, tie_count in (events[7], 1), (events[25], 6):
        [digest] = [change["event_digest"] for change in changes if change["event"] == event]
        cursor = f"e2{time_us:016x}{digest}{event['shipment_id'].encode().hex()}_{tie_count}"
        lines = admin_api.export_events(cursor=cursor)
        expected = [line for line in lines if line.get("carrier") == "R"]
        assert api.export_events(cursor=cursor) == expected


def test_invalid_limit_creates_no_key(cluster):
    key_count = len(cluster.run_json_command("keys", "list")["keys"])
    for members, cause in [
        ({"where": {}}, "no condition"),
        ({"fields": []}, "no field"),
        ({"fields": ["box.side"]}, "top-level"),
        ({"where": {"customer_id": []}}, "customer_id"),
        ({"where": {"customer_id": ["C1", None]}}, "list of strings"),
        ({"where": {"customer_id": {"ne": "C1"}}}, "list of strings"),
        ({"where": {"account": 1}}, "list of strings"),
        ({"where": {"Customer ID": "C1"}}, "customer_id"),
        ({"where": {"customer_id": "C" * 1024}}, "the limit is 1024"),
        ({"fields": ["status"], "role": "write"}, "role read"),
    ]:
        assert cause in create_key(cluster, **members).parse_error(400)["message"], members
    assert len(cluster.run_json_command("keys", "list")["keys"]) == key_count


def test_limited_key_needs_the_finalize_and_outlives_a_recovery(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    cluster.create_key("admin")
    command = "keys", "create", "--role", "read", "--where", "customer_id=C1", "--fields", "city"
    assert "where" in cluster.run_command(*command, expected_exit_code=1).stderr
    replace_binary(cluster)
    assert "finalize" in cluster.run_command(*command, expected_exit_code=1).stderr
    finalize_upgrade(cluster)
    key, revoked_key = (cluster.run_json_command(*command) for _ in range(2))
    assert (key["where"], key["fields"]) == ({"customer_id": ["C1"]}, ["city"])
    cluster.run_command("keys", "revoke", revoked_key["id"])
    event = make_event("S1", customer_id="C1", city="Oslo")
    cluster.get_api().save_events([event, *make_batch(5, customer_id="C2")])
    recover_cluster(cluster)
    replace_binary(cluster)
    api = cluster.get_api()
    flags = "--endpoint", api.url, "--consistency", "strong"
    result = run_waybill("export", *flags, environment={"WAYBILL_API_KEY": key["key"]})
    assert decode_ndjson(result.stdout) == [
        {name: event[name] for name in ("shipment_id", "event_time", "city")}
    ]
    api.copy_with_key(revoked_key["key"]).get_response("/v1/export").parse_error(401)


@pytest.mark.soak
def test_ten_thousand_keys_outlive_a_restart_and_a_recovery(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.create_key("admin")
    api, names = cluster.get_api(), [f"customer-{index}" for index in range(10_000)]
    api.save_events([make_event(name, customer_id=name) for name in names])

    def create_customer_key(name):
        limit = {"where": {"customer_id": name}, "fields": ["customer_id", "status", "city"]}
        return api.run_query("/v1/keys", {"role": "read", "name": name, **limit}).parse_json()[
            "key"
        ]

    with concurrent.futures.ThreadPoolExecutor(100) as executor:
        keys = list(executor.map(create_customer_key, names))
    for restart_cluster in replace_binary, recover_cluster:
        restart_cluster(cluster)
        wait_until(api.is_ready, "the readiness of node-0")
        listed_keys = cluster.run_json_command("keys", "list")["keys"]
        assert set(names) <= {key["name"] for key in listed_keys}
        for name, key in random.Random(0).sample(list(zip(names, keys, strict=True)), 200):
            [event] = api.copy_with_key(key).export_events()
            assert event["customer_id"] == name


def read_chunks(api, path):
    with contextlib.closing(api.open_connection()) as connection:
        connection.request("GET", path, headers=api.build_headers())
        response, chunks = connection.getresponse(), []
        assert response.status == 200
        while size := int(response.fp.readline(), 16):
            chunks.append(response.fp.read(size + 2)[:-2])
        return chunks


def test_export_chunks_do_not_depend_on_hidden_data(new_cluster):
    new_cluster.bring_up("--shards", 2)
    new_cluster.create_key("admin")
    admin_api = new_cluster.get_api()
    for index in range(60):
        admin_api.save_events([make_event(f"S{index}", 0, status="a", secret="x" * 900_000)])
    admin_api.save_events([make_event("T", index, status="b" * 1000) for index in range(2000)])
    api = admin_api.copy_with_key(create_key(new_cluster, fields=["status"]).parse_json()["key"])

    start_time = time.monotonic()
    chunks = read_chunks(api, "/v1/export?consistency=strong")
    assert len(set(b"".join(chunks).splitlines())) == 2060
    assert sum(chunk.count(b"\n") for chunk in chunks) == 2060
    # A chunk ends early once a second. The last line and the withheld bytes add two.
    irregular_count = sum(not -4 <= len(chunk) - 256 * 1024 < 1100 for chunk in chunks)
    assert irregular_count <= 2 + time.monotonic() - start_time


def test_warning_does_not_depend_on_hidden_fields(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.create_key("admin")
    admin_api = new_cluster.get_api()
    admin_api.save_events([make_event("S0", index, secret="x" * 400_000) for index in range(8)])
    api = admin_api.copy_with_key(create_key(new_cluster, fields=["dock"]).parse_json()["key"])

    # A sample that takes more than a second gives no warning.
    def find_warning():
        pages, _ = read_pages(api, "/v1/query", {"consistency": "strong"}, {"where": {"dock": 1}})
        return b"newest events" in pages[0][1] and pages[0][1]

    assert b"none of the 8 newest events" in wait_until(find_warning, "a warning")


def test_page_size_does_not_depend_on_hidden_fields(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.create_key("admin")
    admin_api = new_cluster.get_api()
    # The ties differ only in the hidden field.
    admin_api.save_events([make_event("S0", 0, secret=str(index) * 900_000) for index in range(8)])
    shipment_ids = [f"T{index}" for index in range(80)]
    for shipment_id in shipment_ids:
        admin_api.save_events([make_event(shipment_id, 1, secret="x" * 900_000)])
    api = admin_api.copy_with_key(create_key(new_cluster, fields=["status"]).parse_json()["key"])

    def count_page_events(path, body, **parameters):
        pages, _ = read_pages(api, path, parameters | {"consistency": "strong"}, body)
        return [page.count(b'"shipment_id"') for _, page in pages]

    assert count_page_events("/v1/query", {}) == [88]
    assert count_page_events("/v1/query", {"source": "latest"}) == [81]
    assert count_page_events("/v1/shipments/latest", {"shipment_ids": shipment_ids}) == [80]
    for order in "asc", "desc":
        timeline_path, query = build_timeline_path("S0"), {"where": {"shipment_id": "S0"}}
        assert count_page_events(timeline_path, None, limit=6, order=order) == [6, 2]
        assert count_page_events("/v1/query", query, limit=6, order=order) == [6, 2]
