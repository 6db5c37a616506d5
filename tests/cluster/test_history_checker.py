"""The history checker accepts each legal history and names each planted violation."""

import pytest

from harness.checker import find_violations
from harness.history import (
    Event,
    Exchange,
    History,
    QuarantineSnapshot,
    QuorumOutage,
    Read,
    ReplicaSnapshot,
    ServiceInterval,
    Write,
)
from harness.mock_server import format_response, serve_responses
from harness.recording_client import RecordingClient

RETRYABLE_ERROR = {"code": "unavailable", "message": "m", "retryable": True, "retry_after_ms": 5}


def make_event(shipment_id, event_time, **fields):
    return Event.from_fields({"shipment_id": shipment_id, "event_time": event_time, **fields})


FIRST = make_event("A", "t1", weight_kg=0.1)
SECOND = make_event("A", "t2")
SECOND_TIE = make_event("A", "t2", status="other")
OTHER = make_event("B", "t1")


def make_exchange(start_time, status_code=200, **body):
    return Exchange("node-0", start_time, start_time + 0.1, status_code, body, retry_after="1")


def make_write(start_time, events, token, inserted=None):
    inserted = len(events) if inserted is None else inserted
    counts = {"inserted": inserted, "duplicates": len(events) - inserted}
    return Write(events, make_exchange(start_time, token=token, **counts))


def make_read(kind, start_time, events=(), consistency="stale", is_complete=True, **members):
    defaults = {
        "shipment_ids": ["A"] if kind in ("timeline", "latest") else [],
        "page_sizes": [len(events)] if kind == "timeline" else [],
        "exchanges": [make_exchange(start_time, 200 if is_complete else None)],
    }
    return Read(
        kind, consistency, events=list(events), is_complete=is_complete, **defaults | members
    )


def find_rules(*records, final_events=(FIRST, SECOND, OTHER), **members):
    """Check a history in which FIRST and OTHER are saved at time 1, and SECOND at time 10."""
    writes = [make_write(1, [FIRST, OTHER], "v1"), make_write(10, [SECOND], "v2")]
    history = History(
        writes=writes + [record for record in records if isinstance(record, Write)],
        reads=[record for record in records if isinstance(record, Read)],
        final_read=make_read("export", 100, final_events, "strong"),
        **members,
    )
    return {violation.rule for violation in find_violations(history)}


@pytest.mark.parametrize("kind", ["timeline", "scan", "export"])
def test_later_page_must_have_the_rest_of_a_batch(kind):
    batch = [make_event("A", "t3"), make_event("A", "t4")]
    events = [FIRST, SECOND, *batch]
    members = {"shipment_ids": ["A"], "page_sizes": [3, 0]}
    records = make_write(20, batch, "v3"), make_read(kind, 21, events[:3], **members)
    final_events = [*events, OTHER]
    assert find_rules(*records, final_events=final_events) == {"partial_version_read"}


@pytest.mark.parametrize(("page_time", "expected_rules"), [(9, set()), (11, {"stale_scan_page"})])
def test_later_scan_page_must_have_acknowledged_events(page_time, expected_rules):
    exchanges = [make_exchange(5), make_exchange(page_time)]
    members = {"shipment_ids": ["A"], "page_sizes": [1, 0], "exchanges": exchanges}
    assert find_rules(make_read("scan", 5, [FIRST], "bounded", **members)) == expected_rules


def test_complete_history_is_accepted():
    assert find_rules(manifest_row_count=3) == set()


@pytest.mark.parametrize(
    ("final_events", "expected_rules"),
    [
        ([FIRST, OTHER], {"lost_event"}),
        ([FIRST, FIRST, SECOND, OTHER], {"duplicate_event"}),
        ([FIRST, SECOND, OTHER, make_event("C", "t1")], {"invented_event"}),
        ([make_event("A", "t1", weight_kg=0.11), SECOND, OTHER], {"lost_event", "invented_event"}),
        ([FIRST, OTHER, SECOND], {"wrong_order"}),
    ],
)
def test_final_state(final_events, expected_rules):
    assert find_rules(final_events=final_events) == expected_rules


@pytest.mark.parametrize(("unsaved", "expected_rules"), [([0], set()), ([1], {"lost_event"})])
def test_partial_failure_acknowledges_the_unlisted_events(unsaved, expected_rules):
    stored_event = make_event("C", "t1")
    body = {"error": RETRYABLE_ERROR, "unsaved": unsaved, "inserted": 1, "token": "v3"}
    write = Write([SECOND_TIE, stored_event], make_exchange(20, 503, **body))
    assert find_rules(write, final_events=[FIRST, SECOND, OTHER, stored_event]) == expected_rules


@pytest.mark.parametrize("kind", ["timeline", "latest", "count", "export"])
@pytest.mark.parametrize(
    ("start_time", "consistency", "token", "expected_rule"),
    [
        (10.05, "strong", None, None),
        (10.2, "strong", None, "stale_strong_read"),
        (11.0, "bounded", None, None),
        (11.2, "bounded", None, "stale_bounded_read"),
        (50, "stale", None, None),
        (50, "stale", "v1", None),
        (10.05, "stale", "v2", None),
        (10.2, "stale", "v2", "token_not_honored"),
        (10.2, "bounded", "v3", "token_not_honored"),
    ],
)
def test_read_that_lacks_the_last_write(kind, start_time, consistency, token, expected_rule):
    events = {"count": [], "export": [FIRST, OTHER]}.get(kind, [FIRST])
    read = make_read(kind, start_time, events, consistency, token=token, count=2)
    if expected_rule and kind == "count":
        expected_rule = "wrong_count"
    assert find_rules(read) == {expected_rule} - {None}


@pytest.mark.parametrize(
    ("read", "expected_rule"),
    [
        (make_read("timeline", 20, [SECOND, FIRST], "strong", order="desc"), None),
        (make_read("timeline", 20, [FIRST], "strong", to_time="t2"), None),
        (make_read("timeline", 20, [FIRST], "strong", is_complete=False), None),
        (make_read("export", 20, [FIRST], "strong", is_complete=False), None),
        (make_read("count", 20, [], "strong", from_time="t2", count=1), None),
        (make_read("timeline", 20, [SECOND, FIRST]), "wrong_order"),
        (make_read("timeline", 20, [FIRST, SECOND], order="desc"), "wrong_order"),
        (make_read("timeline", 20, [FIRST, FIRST, SECOND]), "duplicate_event"),
        (make_read("timeline", 20, [FIRST, SECOND], limit=1), "limit_exceeded"),
        (make_read("timeline", 20, [FIRST, SECOND], to_time="t2"), "event_out_of_scope"),
        (make_read("latest", 20, [OTHER]), "event_out_of_scope"),
        (make_read("timeline", 5, [FIRST, SECOND]), "invented_event"),
        (make_read("timeline", 20, [SECOND]), "partial_version_read"),
        (make_read("latest", 20, [], "strong"), "stale_strong_read"),
        (make_read("count", 5, count=3), "wrong_count"),
        (make_read("count", 20, count=4), "wrong_count"),
        (
            make_read("timeline", 20, [SECOND], "strong", is_complete=False, page_sizes=[0, 1]),
            "stale_strong_read",
        ),
        (make_read("export", 20, [FIRST, OTHER], "strong", is_complete=False), "stale_strong_read"),
    ],
)
def test_single_read(read, expected_rule):
    assert find_rules(read) == {expected_rule} - {None}


def test_write_with_unknown_outcome():
    write = Write([SECOND_TIE], make_exchange(20, None))
    all_events = [FIRST, SECOND, SECOND_TIE, OTHER]
    observing_read = make_read("timeline", 21, [FIRST, SECOND, SECOND_TIE])
    later_read = make_read("timeline", 22, [FIRST, SECOND], "strong")
    assert find_rules(write) == set()
    assert find_rules(write, later_read, final_events=all_events) == set()
    assert find_rules(write, observing_read) == {"uncommitted_event_read"}
    assert find_rules(write, make_read("count", 21, count=4)) == {"wrong_count"}
    assert find_rules(write, observing_read, later_read, final_events=all_events) == {
        "committed_event_not_read"
    }


@pytest.mark.parametrize(
    ("cursor_format", "expected_rules"), [("e1", set()), ("e2", {"unstable_tie_order"})]
)
def test_export_of_cluster_version_4_has_the_timeline_order(cursor_format, expected_rules):
    events = [FIRST, SECOND_TIE, SECOND, OTHER]
    export = make_read("export", 30, events)
    export.exchanges[0].cursor_format = cursor_format
    timeline = make_read("timeline", 31, [FIRST, SECOND, SECOND_TIE])
    write = make_write(20, [SECOND_TIE], "v3")
    assert find_rules(write, export, timeline, final_events=events) == expected_rules


@pytest.mark.parametrize(
    ("read", "expected_rule"),
    [
        (make_read("timeline", 30, [SECOND_TIE, SECOND, FIRST], order="desc"), None),
        (make_read("latest", 30, [SECOND_TIE], "strong"), None),
        (make_read("timeline", 30, [FIRST, SECOND_TIE, SECOND]), "unstable_tie_order"),
        (make_read("latest", 30, [SECOND], "strong"), "unstable_tie_order"),
        (make_read("export", 30, [FIRST, SECOND_TIE, SECOND, OTHER]), "unstable_tie_order"),
    ],
)
def test_order_of_equal_times(read, expected_rule):
    write = make_write(20, [SECOND_TIE], "v3")
    timeline = make_read("timeline", 25, [FIRST, SECOND, SECOND_TIE])
    rules = find_rules(write, timeline, read, final_events=[FIRST, SECOND, SECOND_TIE, OTHER])
    assert rules == {expected_rule} - {None}


@pytest.mark.parametrize(
    ("exchange", "expected_rule"),
    [
        (make_exchange(20, 429, error=RETRYABLE_ERROR), None),
        (make_exchange(20, 500, error=RETRYABLE_ERROR), "non_retryable_error"),
        (make_exchange(20, 400), "non_retryable_error"),
        (make_exchange(20, 503), "malformed_response"),
        (
            make_exchange(20, 503, error=RETRYABLE_ERROR | {"retryable": False}),
            "malformed_response",
        ),
        (make_exchange(20, 503, error=RETRYABLE_ERROR | {"message": ""}), "malformed_response"),
        (Exchange("node-0", 20, 21, 503, {"error": RETRYABLE_ERROR}), "malformed_response"),
    ],
)
def test_error_response(exchange, expected_rule):
    read = make_read("count", 20, is_complete=False, exchanges=[exchange])
    assert find_rules(read) == find_rules(Write([FIRST], exchange)) == {expected_rule} - {None}


@pytest.mark.parametrize(
    ("exchange", "expected_rule"),
    [
        (make_exchange(20, inserted=0, duplicates=1, token="v2"), None),
        (make_exchange(20, inserted=1, duplicates=0, token="v2"), "wrong_write_counts"),
        (make_exchange(20, inserted=0, duplicates=0, token="v2"), "wrong_write_counts"),
        (make_exchange(20, inserted=0, duplicates=1), "malformed_response"),
        (make_exchange(20, 503, error=RETRYABLE_ERROR, unsaved=[0, 1]), "malformed_response"),
    ],
)
def test_response_to_a_resent_event(exchange, expected_rule):
    assert find_rules(Write([FIRST], exchange)) == {expected_rule} - {None}


@pytest.mark.parametrize(
    ("other_start_time", "expected_rules"),
    [(19, set()), (20.05, set()), (21, {"new_event_counted_as_duplicate"})],
)
def test_duplicate_needs_another_request(other_start_time, expected_rules):
    other_write = Write([SECOND_TIE], make_exchange(other_start_time, None))
    writes = make_write(20, [SECOND_TIE], "v3", inserted=0), other_write
    final_events = [FIRST, SECOND, SECOND_TIE, OTHER]
    assert find_rules(*writes, final_events=final_events, has_exact_counts=True) == expected_rules


@pytest.mark.parametrize(
    ("interval", "expected_rule"),
    [
        (ServiceInterval("node-0", [SECOND], 9, 21), None),
        (ServiceInterval("node-0", [SECOND], 11, 21), "refused_with_quorum"),
        (ServiceInterval("node-0", [SECOND, OTHER], 0, 21), "refused_with_quorum"),
        (ServiceInterval("node-1", [SECOND], 9, 21), "refused_with_quorum"),
    ],
)
def test_service_interval(interval, expected_rule):
    refused_write = Write([SECOND], make_exchange(20, 503, error=RETRYABLE_ERROR))
    assert find_rules(refused_write, service_intervals=[interval]) == {expected_rule} - {None}


def test_invalid_batch_saves_nothing():
    refused_write = Write([SECOND_TIE], make_exchange(20, 400), is_valid=False)
    assert find_rules(refused_write) == set()
    assert find_rules(refused_write, final_events=[FIRST, SECOND, SECOND_TIE, OTHER]) == {
        "invented_event"
    }
    accepted_write = Write([SECOND_TIE], make_exchange(20), is_valid=False)
    assert find_rules(accepted_write) == {"invalid_batch_accepted"}


@pytest.mark.parametrize(
    ("outage", "expected_rule"),
    [
        (QuorumOutage({"B"}, 9, 11), None),
        (QuorumOutage({"A"}, 10.05, 11), None),
        (QuorumOutage({"A"}, 9, 10.05), None),
        (QuorumOutage({"A"}, 9, 11), "acknowledged_without_quorum"),
    ],
)
def test_quorum_outage(outage, expected_rule):
    assert find_rules(quorum_outages=[outage]) == {expected_rule} - {None}


@pytest.mark.parametrize(
    ("snapshot", "expected_rule"),
    [
        (QuarantineSnapshot("node-0", 2, {"a.data": "1", "b.data": "2"}), None),
        (QuarantineSnapshot("node-1", 2, {}), None),
        (QuarantineSnapshot("node-0", 2, {}, is_baseline=True), None),
        (QuarantineSnapshot("node-0", 2, {}), "quarantine_entry_lost"),
        (QuarantineSnapshot("node-0", 2, {"a.data": "3"}), "quarantine_entry_lost"),
    ],
)
def test_quarantine(snapshot, expected_rule):
    snapshots = [QuarantineSnapshot("node-0", 1, {"a.data": "1"}), snapshot]
    assert find_rules(quarantine_snapshots=snapshots) == {expected_rule} - {None}


def test_replicas_match_the_manifest():
    replicas = [ReplicaSnapshot(0, "node-0", {"p": "1"}), ReplicaSnapshot(0, "node-1", {"p": "1"})]
    assert find_rules(replica_snapshots=replicas) == set()
    replicas.append(ReplicaSnapshot(0, "node-2", {"p": "2"}))
    assert find_rules(replica_snapshots=replicas) == {"replica_mismatch"}
    assert find_rules(manifest_row_count=4) == {"replica_mismatch"}


@pytest.mark.parametrize("missing_byte_count", [0, 10])
def test_client_records_a_truncated_response_as_unknown(missing_byte_count):
    body = '{"inserted": 1, "duplicates": 0, "token": "v1"}'
    history = History()
    with serve_responses(lambda *_: format_response(body, 200, missing_byte_count)) as url:
        RecordingClient(history, {"node-0": url}).post_events("node-0", [FIRST])
    [write] = history.writes
    assert write.list_acknowledged_events() == ([] if missing_byte_count else [FIRST])


def test_client_keeps_the_complete_lines_of_an_aborted_export():
    chunk = f"{FIRST.text}\n{SECOND.text[:10]}"
    response = f"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{len(chunk):x}\r\n{chunk}\r\n"
    with serve_responses(lambda *_: response.encode()) as url:
        client = RecordingClient(History(), {"node-0": url})
        read = client.run_read(Read("export"), lambda: "node-0")
    assert (read.events, read.is_complete) == ([FIRST], False)
