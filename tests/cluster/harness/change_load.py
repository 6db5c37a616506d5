"""Clients that save, erase and read their own events, and a consumer of the change feed."""

import concurrent.futures
import contextlib
import datetime
import itertools
import json
import random
import threading
import time
import urllib.parse

from harness.api import NDJSON_CONTENT_TYPE, RETRYABLE_STATUS_CODES
from harness.change_checker import find_change_violations
from harness.checker import BOUNDED_STALENESS_SECONDS, describe_exchange, summarize_violations
from harness.history import Erasure, FeedPage, History, Read
from harness.recorded_load import record_load
from harness.recording_client import RecordingClient
from harness.retention import get_current_time
from harness.waiting import wait_until
from harness.workload import END_TIME, FIRST_TIME, TIME_RANGE_SECONDS, format_event_time

REQUEST_INTERVAL_SECONDS = 0.03
FEED_WAIT_MS = 200
ACTIVE_SHIPMENT_COUNT = 12
EVENTS_PER_SHIPMENT = 30
TIME_COUNT = 10  # Of a shipment, so that its events have ties.
EXPIRING_TIME = format_event_time(-2 * TIME_RANGE_SECONDS)
READ_KINDS = ["timeline", "scan", "latest", "count", "export"]


def choose_event_time(rng):
    return format_event_time(TIME_RANGE_SECONDS + rng.randrange(TIME_COUNT) * 3600)


class ChangeLoad:
    """Its events are dated after those of load, whose events are never erased."""

    def __init__(self, load):
        self.load = load
        self.history = History()
        self.client = RecordingClient(self.history, load.client.urls_by_node)
        self.events = []
        self.event_numbers = itertools.count()
        self.position = {"start": "oldest"}
        self.expected_gone_count = 0  # Of the 410s that the test's faults have yet to cause.
        self.stop_event = threading.Event()
        self.consumer_lock = threading.Lock()  # A test holds it to pause the consumer.

    def run_client(self, send_request, seed):
        rng = random.Random(seed)
        while not self.stop_event.wait(rng.uniform(0, 2 * REQUEST_INTERVAL_SECONDS)):
            send_request(rng)

    def choose_shipment_id(self, rng):
        first_index = len(self.events) // EVENTS_PER_SHIPMENT
        return f"erasable-{first_index + rng.randrange(ACTIVE_SHIPMENT_COUNT)}"

    def choose_recent_event(self, rng):
        return rng.choice(self.events[-ACTIVE_SHIPMENT_COUNT * EVENTS_PER_SHIPMENT :])

    def intern_event(self, rng, event_time):
        fields = {"shipment_id": self.choose_shipment_id(rng), "event_time": event_time}
        return self.client.intern_event(fields | {"description": str(next(self.event_numbers))})

    def make_event(self, rng):
        event = self.intern_event(rng, choose_event_time(rng))
        self.events.append(event)
        return event

    def save_expiring_events(self, rng):
        """They share their shipments and their insert parts with events that remain."""
        events = [self.intern_event(rng, EXPIRING_TIME) for _ in range(EVENTS_PER_SHIPMENT)]
        self.client.post_events(self.load.choose_node(rng), [*events, self.make_event(rng)])

    def expire_events(self):
        """Set a retention whose cutoff is between EXPIRING_TIME and every other event."""
        age = get_current_time() - datetime.datetime.fromisoformat(FIRST_TIME)
        self.history.cutoff, self.history.cutoff_request_time = FIRST_TIME, time.monotonic()
        self.load.cluster.run_command("retention", "set", f"{age.days + 2}d", "--yes")

    def send_write(self, rng):
        events = [self.make_event(rng) for _ in range(rng.randint(1, 8))]
        self.client.post_events(
            self.load.choose_node(rng), [*events, self.choose_recent_event(rng)]
        )

    def send_erasure(self, rng):
        if not self.events:
            return
        event = self.choose_recent_event(rng)
        if rng.random() < 0.8:
            erasure = Erasure(event.shipment_id, retracted_event=event)
            request = "/v1/events/retract", event.text.encode(), NDJSON_CONTENT_TYPE
        else:
            from_time, to_time = sorted(choose_event_time(rng) for _ in range(2))
            erasure = Erasure(event.shipment_id, from_time, to_time)
            body = {"shipment_ids": [event.shipment_id], "from": from_time, "to": to_time}
            request = "/v1/shipments/erase", json.dumps(body).encode(), "application/json"
        erasure.exchange, _ = self.send_request(rng, *request)
        self.history.erasures.append(erasure)

    def send_request(self, rng, target, body=None, content_type=None):
        headers = content_type and {"Content-Type": content_type}
        node_name = self.load.choose_node(rng)
        exchange, payload = self.client.send_request(node_name, target, body, headers)
        is_expected = exchange.status_code in (None, 200, 410, *RETRYABLE_STATUS_CODES)
        assert is_expected, f"{target}: {describe_exchange(exchange)}"
        return exchange, payload

    def send_read(self, rng):
        if not self.events:
            return
        read = Read(rng.choice(READ_KINDS), rng.choice(["strong", "bounded"]), from_time=END_TIME)
        if read.kind not in ("count", "export"):
            read.shipment_ids = [self.choose_recent_event(rng).shipment_id]
            read.order, read.limit = rng.choice(["asc", "desc"]), rng.choice([3, 1000])
        self.client.run_read(read, lambda: self.load.choose_node(rng))

    def read_feed_page(self, rng):
        parameters = self.position | {
            "wait_ms": FEED_WAIT_MS,
            "limit": rng.choice([5, 200, 10_000]),
        }
        target = f"/v1/changes?{urllib.parse.urlencode(parameters)}"
        with self.consumer_lock:
            pass
        exchange, payload = self.send_request(rng, target)
        if exchange.status_code == 410:
            self.restart_feed(exchange)
        if exchange.status_code != 200:
            return
        page = json.loads(payload)
        self.history.feed_pages.append(FeedPage(exchange, page["changes"]))
        if rng.random() < 0.05:  # A consumer that has lost the page reads its cursor again.
            self.history.feed_pages.pop()
        else:
            self.position = {"cursor": page["next_cursor"]}

    def restart_feed(self, exchange):
        assert self.expected_gone_count > 0, describe_exchange(exchange)
        self.history.feed_pages.clear()
        self.position = {"start": "oldest"}
        self.expected_gone_count -= 1

    def wait_for_service(self):
        """Wait for a new acknowledged erasure, and a new page with changes."""
        erasure_count, page_count = len(self.history.erasures), len(self.history.feed_pages)
        wait_until(
            lambda: (
                any(
                    erasure.exchange.status_code == 200
                    for erasure in self.history.erasures[erasure_count:]
                )
                and any(page.changes for page in self.history.feed_pages[page_count:])
            ),
            "an erasure and a page of the feed",
        )

    def record_final_state(self):
        rng = random.Random(0)
        fresh_time = time.monotonic() + BOUNDED_STALENESS_SECONDS
        pages = self.history.feed_pages

        def read_stable_state():
            # A request whose client has gone may still commit, so no change may follow the export.
            page_count = len(pages)
            read = Read("export", "strong", from_time=END_TIME)
            self.history.final_read = self.client.run_read(read, lambda: self.load.choose_node(rng))
            while len(pages) == page_count or pages[-1].changes:
                self.read_feed_page(rng)
            is_stable = len(pages) == page_count + 1 and read.start_time > fresh_time
            return read.is_complete and is_stable

        wait_until(read_stable_state, "an export, and then an empty page")


@contextlib.contextmanager
def record_changes(cluster, seed=0, prepare_cluster=lambda: None):
    """As record_load, but yield a ChangeLoad, which starts once prepare_cluster has returned."""
    with (
        concurrent.futures.ThreadPoolExecutor(4) as executor,
        record_load(cluster, seed, has_other_events=True) as load,
    ):
        prepare_cluster()
        changes = ChangeLoad(load)
        clients = (
            changes.send_write,
            changes.send_erasure,
            changes.send_read,
            changes.read_feed_page,
        )
        futures = [
            executor.submit(changes.run_client, client, load.rng.random()) for client in clients
        ]
        try:
            changes.wait_for_service()
            yield changes
            changes.wait_for_service()
        finally:
            changes.stop_event.set()
            for future in futures:
                future.result()
    changes.record_final_state()
    if violations := find_change_violations(changes.history, load.history.writes):
        changes.history.save_to_file(cluster.directory.parent / "changes.ndjson")
        raise AssertionError(summarize_violations(violations))
