#!/usr/bin/env python3
"""Writes unusual data beside the standard load, each case on a new cluster, and prints one table.

The unusual batches are sent in a closed loop. Afterwards, the cluster must hold each event once.
With --cold, the data does not fit in the caches: nodes get the smallest part cache, and their files
are evicted from the page cache twice a second.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import functools
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator

from harness.api import Api, retry_request
from resource_usage import evict_file_pages
from scenario import (
    Scenario,
    Step,
    create_parser,
    format_table_row,
    open_scenario,
    print_table,
    run_in_background,
)

DAY_MS = 86_400_000
NOW_MS = round(time.time() * 1000)
LONG_SHIPMENT_ID = "unknown"
EVICTION_INTERVAL_SECONDS = 0.5


def scatter_number(number: int) -> int:
    return number * 0x9E3779B97F4A7C15 % 2**64 >> 16


@dataclasses.dataclass(frozen=True)
class Case:
    """Event n has the time get_time_ms(n). The stored events have the first numbers."""

    get_time_ms: Callable[[int], int]
    shipment_count: int = 100_000
    is_resent: bool = False
    is_sent: bool = True

    def encode_batch(self, numbers: range) -> bytes:
        def get_shipment_id(number: int) -> str:
            if self.shipment_count == 1:
                return LONG_SHIPMENT_ID
            return f"cliff-{number % self.shipment_count}"

        return "".join(
            f'{{"shipment_id":"{get_shipment_id(number)}","event_id":"{scatter_number(number):036x}",'
            f'"event_time":{self.get_time_ms(number)},"status":"in_transit"}}\n'
            for number in numbers
        ).encode()


def get_past_time_ms(number: int) -> int:
    return NOW_MS - scatter_number(number) % (90 * DAY_MS)


CASES = {
    "reference": Case(get_past_time_ms, is_sent=False),
    "backfill": Case(get_past_time_ms),
    "resent": Case(get_past_time_ms, is_resent=True),
    "future-dated": Case(lambda number: NOW_MS + scatter_number(number) % (365 * DAY_MS)),
    "long-timeline": Case(lambda number: NOW_MS - DAY_MS + number, shipment_count=1),
    "equal-times": Case(lambda _: NOW_MS - DAY_MS, shipment_count=1),
    "equal-times-resent": Case(lambda _: NOW_MS - DAY_MS, shipment_count=1, is_resent=True),
}

COLUMN_NAMES = (
    "case",
    "events/s",
    "page p50",
    "standard ack p99",
    "standard lookup p99",
    "standard retries",
    "cores",
    "node RSS",
)


class Client:
    def __init__(self, scenario: Scenario, case: Case) -> None:
        self.arguments = scenario.arguments
        self.case = case
        self.apis = [Api(n["http_url"]) for n in scenario.cluster.list_processes("node").values()]
        self.offsets = itertools.count(0, self.arguments.batch_size)
        self.stored_event_count = 0

    def send_batch(self, numbers: range) -> int:
        body = self.case.encode_batch(numbers)
        api = random.choice(self.apis)
        retry_request(functools.partial(api.post_body, body)).parse_json()
        return len(numbers)

    def send_new_batch(self) -> int:
        offset = next(self.offsets)
        return self.send_batch(range(offset, offset + self.arguments.batch_size))

    def resend_batch(self) -> int:
        stride = self.stored_event_count // self.arguments.batch_size
        return self.send_batch(range(random.randrange(stride), self.stored_event_count, stride))

    def store_events(self) -> None:
        batch_count = max(1, self.arguments.stored_events // self.arguments.batch_size)
        with concurrent.futures.ThreadPoolExecutor(self.arguments.clients) as executor:
            counts = executor.map(lambda _: self.send_new_batch(), range(batch_count))
            self.stored_event_count = sum(counts)

    def send_until(self, end_time: float) -> int:
        """Return the number of acknowledged events."""
        send = self.resend_batch if self.case.is_resent else self.send_new_batch
        event_count = 0
        while self.case.is_sent and time.monotonic() < end_time:
            event_count += send()
        return event_count

    def measure_page_ms(self) -> float | None:
        """Return the median time for a page of 100 events from the middle of the long timeline."""
        if self.case.shipment_count > 1:
            return None
        api = self.apis[0]
        cursor: dict[str, str] = {}
        for _ in range(self.stored_event_count // 20_000):
            cursor["cursor"] = api.get_timeline(LONG_SHIPMENT_ID, limit=10_000, **cursor)[
                "next_cursor"
            ]
        durations = []
        for _ in range(21):
            start_time = time.monotonic()
            page = api.get_timeline(LONG_SHIPMENT_ID, "bounded", limit=100, **cursor)
            durations.append(time.monotonic() - start_time)
            cursor["cursor"] = page["next_cursor"]
        return 1000 * sorted(durations)[len(durations) // 2]


@contextlib.contextmanager
def evict_repeatedly(scenario: Scenario) -> Iterator[None]:
    cluster = scenario.cluster
    directories = [cluster.get_data_directory(name) for name in cluster.list_processes("node")]

    def evict_until_stopped(stop_event: threading.Event) -> None:
        while not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            for directory in directories:
                evict_file_pages(directory)

    with run_in_background(evict_until_stopped):
        yield


def run_case(arguments: argparse.Namespace, name: str) -> str:
    """Return the case's row of the table."""
    send_seconds = arguments.duration - 1
    with open_scenario(arguments) as scenario:
        scenario.start_cluster(node_settings="cache_mib = 1\n" if arguments.cold else "")
        client = Client(scenario, CASES[name])
        client.store_events()
        page_ms = client.measure_page_ms()
        senders: list[concurrent.futures.Future[int]] = []
        with (
            evict_repeatedly(scenario) if arguments.cold else contextlib.nullcontext(),
            concurrent.futures.ThreadPoolExecutor(arguments.clients) as executor,
        ):

            def start_senders() -> None:
                end_time = time.monotonic() + send_seconds
                for _ in range(arguments.clients):
                    senders.append(executor.submit(client.send_until, end_time))

            result = scenario.run_load([Step(0, f"start the {name} clients", start_senders)])
        sent_count = sum(sender.result() for sender in senders)
        expected_count = client.stored_event_count + result["acknowledged_events"]
        expected_count += 0 if client.case.is_resent else sent_count
        stored_count = scenario.cluster.get_api().count_events()
        # A failed batch may be stored too, and fails the scenario by itself.
        if result["successful"] and stored_count != expected_count:
            raise RuntimeError(f"{stored_count} events are stored, expected {expected_count}")
        scenario.report_result(name, result)
    cells = (
        name,
        f"{sent_count / send_seconds:.0f}",
        "-" if page_ms is None else f"{page_ms:.1f} ms",
        f"{result['writes']['p99_ms']:.0f} ms",
        f"{result['lookups']['p99_ms']:.1f} ms",
        result["writes"]["retries"] + result["lookups"]["retries"],
        f"{result['cores']['total']:.1f}",
        f"{result['peak_rss_mib']['node']} MiB",
    )
    return format_table_row(cells)


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=2, duration_seconds=10, preload_seconds=0)
    add_flag = parser.add_argument
    add_flag("--cases", nargs="+", choices=CASES, default=list(CASES), help="to run")
    add_flag("--clients", type=int, default=16, help="unusual batches in flight")
    add_flag("--batch-size", type=int, default=1000, help="events in each of them")
    add_flag("--stored-events", type=int, default=1_000_000, help="written before the load")
    add_flag("--cold", action="store_true", help="keep the caches from holding the data")
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    rows = [run_case(arguments, name) for name in arguments.cases]
    print_table(COLUMN_NAMES, rows)


if __name__ == "__main__":
    run_scenario()
