#!/usr/bin/env python3
"""Uniform lookups of uncached days on one shard with limited read IOPS, beside the standard writes.

The shipments are unknown, so a lookup reads each day's filter and its answer must be empty. It
needs root, the blkio controller of cgroup v1, and waybill_part_generator beside the binary.
"""

import asyncio
import collections
import contextlib
import json
import os
import threading
import time
import urllib.parse
import uuid
from collections.abc import Iterator
from pathlib import Path

from harness import rack_restart
from resource_usage import evict_file_pages
from scenario import Scenario, Step, create_parser, open_scenario, run_in_background

BLKIO_ROOT = Path("/sys/fs/cgroup/blkio")
MARGIN_SECONDS = 5

Latencies = dict[int, list[float]]  # In seconds, by HTTP status.


@contextlib.contextmanager
def limit_read_iops(pid: int, directory: Path, iops: int) -> Iterator[None]:
    [parent] = [
        BLKIO_ROOT / line.split(":/")[1]
        for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines()
        if ":blkio:" in line
    ]
    group = parent / f"waybill-{pid}"
    device = directory.stat().st_dev
    group.mkdir()
    try:
        limit = f"{os.major(device)}:{os.minor(device)} {iops}"
        (group / "blkio.throttle.read_iops_device").write_text(limit)
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        (parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()


async def send_lookup(url: str, latencies: Latencies) -> None:
    start_time = time.monotonic()
    address = urllib.parse.urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    writer.write(
        f"GET /v1/shipments/{uuid.uuid4()}/events HTTP/1.1\r\n"
        f"Host: {address.netloc}\r\nConnection: close\r\n\r\n".encode()
    )
    header, _, body = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    status = int(header.split()[1])
    if status == 200 and json.loads(body)["events"]:
        raise RuntimeError(f"an unknown shipment has events: {body!r}")
    latencies[status].append(time.monotonic() - start_time)


async def send_lookups(urls: list[str], rate: int, seconds: int, latencies: Latencies) -> None:
    start_time = time.monotonic()
    async with asyncio.TaskGroup() as lookups:
        for index in range(rate * seconds):
            await asyncio.sleep(start_time + index / rate - time.monotonic())
            lookups.create_task(send_lookup(urls[index % len(urls)], latencies))


def measure_case(scenario: Scenario, name: str, rate: int, node_iops: list[int]) -> None:
    nodes = list(scenario.cluster.list_processes("node").values())
    seconds = scenario.arguments.duration - 2 * MARGIN_SECONDS
    latencies: Latencies = collections.defaultdict(list)

    def evict_pages(stop_event: threading.Event) -> None:
        while not stop_event.wait(0.1):
            for node in nodes:
                evict_file_pages(Path(node["data_dir"]))

    def run_lookups() -> None:
        with contextlib.ExitStack() as stack:
            for node, iops in zip(nodes, node_iops, strict=True):
                stack.enter_context(limit_read_iops(node["pid"], scenario.directory, iops))
            stack.enter_context(run_in_background(evict_pages))
            urls = [node["http_url"] for node in nodes]
            asyncio.run(send_lookups(urls, rate, seconds, latencies))

    result = scenario.run_load([Step(2, name, run_lookups)], lookups_per_second=0)
    summaries = {
        f"status_{status}": {
            "per_second": round(len(values) / seconds, 1),
            "p99_ms": round(1e3 * sorted(values)[len(values) * 99 // 100]),
        }
        for status, values in sorted(latencies.items())
    }
    scenario.report_result(name, result, **summaries)


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=1, duration_seconds=30, preload_seconds=0)
    parser.add_argument("--days", type=int, default=37, help="of generated data")
    parser.add_argument("--rows-per-day", type=int, default=150_000, help="of generated data")
    parser.add_argument("--iops", type=int, default=1000, help="of each node")
    parser.add_argument("--rates", type=int, nargs=2, default=[25, 625], help="low and high")
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster(node_settings="cache_mib = 1")
        days = ["--large-days", arguments.days, 1, arguments.rows_per_day]
        rack_restart.run_generator(scenario.cluster, *days)
        low_rate, high_rate = arguments.rates
        measure_case(scenario, "one slow follower", low_rate, [arguments.iops] * 2 + [10])
        measure_case(scenario, "overload", high_rate, [arguments.iops] * 3)


if __name__ == "__main__":
    run_scenario()
