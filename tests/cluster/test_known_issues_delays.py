"""Open delays of the benchmarks, on smaller clusters. See README.md."""

import concurrent.futures
import contextlib
import os
import subprocess
import threading
from pathlib import Path

from harness.changes import Consumer
from harness.commands import REPOSITORY_ROOT
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.small_cluster import run_bench, start_small_cluster

BATCH_SIZE = 1000  # The default of `bench`.
STANDARD_EVENTS_PER_SHARD = 10_417  # In a second.


def pin_process(pid, cpu):
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), [cpu])


def read_cpu_ticks(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])  # utime and stime.


@mark_known_issue("each consumer gets a page in 3 s without a turn, and each node five in a second")
def test_many_consumers_do_not_double_the_p99_of_writes(new_cluster):
    cluster = start_small_cluster(new_cluster)
    apis = [cluster.get_api(name) for name in cluster.list_processes("node")]
    has_ended = threading.Event()

    def follow_feed(api):
        consumer = Consumer(api, "now", limit=10_000)
        while not has_ended.is_set():
            response = consumer.request_page(wait_ms=1000)
            consumer.position = {"cursor": response.parse_json()["next_cursor"]}

    steady_p99_ms = run_bench(cluster, "--duration=20")["writes"]["p99_ms"]
    with concurrent.futures.ThreadPoolExecutor(20 * len(apis)) as executor:
        results = executor.map(follow_feed, 20 * apis)
        try:
            p99_ms = run_bench(cluster, "--duration=20")["writes"]["p99_ms"]
        finally:
            has_ended.set()
    list(results)
    with expect_known_issue():
        assert p99_ms <= 2 * steady_p99_ms


@mark_known_issue("attempts exceed the client's timeout, so most of the CPU time saves nothing")
def test_cluster_on_too_few_cpus_saves_a_quarter_of_the_standard_load(new_cluster):
    shard_count, duration_seconds = 12, 20  # The writes alone need about two CPUs.
    new_cluster.bring_up(f"--shards={shard_count}")
    for pid in new_cluster.get_pids().values():
        pin_process(pid, max(os.sched_getaffinity(0)))
    writes = run_bench(new_cluster, f"--duration={duration_seconds}")["writes"]
    offered_count = shard_count * STANDARD_EVENTS_PER_SHARD * duration_seconds
    with expect_known_issue():
        assert writes["successes"] * BATCH_SIZE >= offered_count / 4


@mark_known_issue("a row with a random time is checked against more parts as they accumulate")
def test_cpu_time_of_events_with_random_times_does_not_grow(new_cluster):
    cluster = start_small_cluster(new_cluster)
    pids = [entry["pid"] for entry in cluster.list_processes("node").values()]

    def measure_ticks_per_batch():
        earlier_ticks = sum(map(read_cpu_ticks, pids))
        flags = "--duration=30", "--clients=16", "--late-percent=100", "--lookups-per-second=1"
        batch_count = run_bench(cluster, *flags)["writes"]["successes"]
        return (sum(map(read_cpu_ticks, pids)) - earlier_ticks) / batch_count

    costs = [measure_ticks_per_batch() for _ in range(4)]
    with expect_known_issue():
        assert costs[-1] <= 1.2 * costs[0]


@mark_known_issue("after a failure its new connection is in the flood's flow")
def test_light_producer_is_served_beside_a_flood_on_its_address():
    command = [
        REPOSITORY_ROOT / "build/simulated_recovery_test",
        "--gtest_also_run_disabled_tests",
        "--gtest_filter=OverloadTest.DISABLED_ServesALightProducerWithEachSeed",
    ]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert "1 test from 1 test suite ran" in output
    with expect_known_issue():
        assert "light_max_latency" not in output
