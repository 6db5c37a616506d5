"""The checker of erasures and of the feed accepts each legal history and names each violation."""

import pytest

from harness.change_checker import find_change_violations
from harness.history import Erasure, Event, Exchange, FeedPage, History, Read, Write

KEPT, ERASED, RETRACTED, UNSENT = (
    Event.from_fields({"shipment_id": "A", "event_time": f"t{index}"}) for index in range(4)
)
ERASE_CHANGE = {"type": "erase", "shipment_id": "A", "from": "t1", "to": "t2"}
RETRACT_CHANGE = {"type": "retract", "shipment_id": "A", "event_digest": RETRACTED.event_time}


def make_exchange(start_time):
    return Exchange("node-0", start_time, start_time + 0.1, 200)


def make_read(kind, start_time, events=(), consistency="strong", count=None):
    exchanges = [make_exchange(start_time)]
    return Read(
        kind, consistency, exchanges=exchanges, events=list(events), count=count, is_complete=True
    )


def make_page(start_time, *changes):
    def render_change(change):
        if isinstance(change, dict):
            return change
        fields = {"shipment_id": change.shipment_id, "event_time": change.event_time}
        return {"type": "event", "event": fields, "event_digest": change.event_time}

    return FeedPage(make_exchange(start_time), list(map(render_change, changes)))


def find_rules(reads=(), pages=None, final_events=(KEPT,), **members):
    """KEPT is saved at time 1 and the others at time 2. They are erased at time 10."""
    history = History(
        writes=[Write([KEPT], make_exchange(1)), Write([ERASED, RETRACTED], make_exchange(2))],
        erasures=[
            Erasure("A", "t1", "t2", exchange=make_exchange(10)),
            Erasure("A", retracted_event=RETRACTED, exchange=make_exchange(10)),
        ],
        reads=list(reads),
        feed_pages=[*(pages or [make_page(20, KEPT)]), make_page(100)],
        final_read=make_read("export", 100, final_events),
        **members,
    )
    return {violation.rule for violation in find_change_violations(history)}


@pytest.mark.parametrize(
    ("read", "expected_rules"),
    [
        (make_read("timeline", 5, [KEPT, ERASED, RETRACTED]), set()),
        (make_read("timeline", 10, [KEPT, ERASED]), set()),
        (make_read("timeline", 10.5, [KEPT, ERASED], "bounded"), set()),
        (make_read("timeline", 10.5, [KEPT, ERASED]), {"erased_event_read"}),
        (make_read("export", 12, [KEPT, RETRACTED], "bounded"), {"erased_event_read"}),
        (make_read("timeline", 5, [KEPT, ERASED]), {"kept_event_not_read"}),
        (make_read("timeline", 12, [KEPT, UNSENT]), {"invented_event"}),
        (make_read("latest", 12, [KEPT]), set()),
        (make_read("latest", 12), {"kept_event_not_read"}),
        (make_read("count", 10, count=2), set()),
        (make_read("count", 5, count=2), {"wrong_count"}),
        (make_read("count", 12, count=2), {"wrong_count"}),
    ],
)
def test_read(read, expected_rules):
    assert find_rules(reads=[read]) == expected_rules


@pytest.mark.parametrize(
    ("pages", "expected_rules"),
    [
        ([(5, KEPT, ERASED, RETRACTED), (6,), (11, ERASE_CHANGE, RETRACT_CHANGE)], set()),
        ([(1.5,), (20, KEPT, ERASE_CHANGE)], set()),
        ([(5,), (20, KEPT)], {"missing_change"}),
        ([(20, KEPT), (21, KEPT)], {"duplicate_change"}),
        ([(20, KEPT, UNSENT)], {"invented_event"}),
        ([(5, ERASED, KEPT), (11, ERASE_CHANGE)], {"wrong_change_order"}),
        ([(5, KEPT, ERASED, ERASE_CHANGE)], {"invented_erasure"}),
        ([(5, KEPT, ERASED), (12,), (13, ERASE_CHANGE)], {"missing_erasure"}),
        ([(20, KEPT, ERASE_CHANGE, ERASED)], {"missing_erasure", "feed_differs_from_export"}),
    ],
)
def test_feed(pages, expected_rules):
    assert find_rules(pages=[make_page(*page) for page in pages]) == expected_rules


@pytest.mark.parametrize(
    ("pages", "final_events", "expected_rules"),
    [
        ([(20, KEPT)], [], set()),
        ([(40,)], [], set()),
        ([(20,)], [], {"missing_change"}),
        ([(20, KEPT), (40, KEPT)], [], {"duplicate_change"}),
        ([(20, KEPT)], [KEPT], {"feed_differs_from_export"}),
    ],
)
def test_feed_beside_expiry(pages, final_events, expected_rules):
    pages = [make_page(*page) for page in pages]
    rules = find_rules(pages=pages, final_events=final_events, cutoff="t1", cutoff_request_time=30)
    assert rules == expected_rules
