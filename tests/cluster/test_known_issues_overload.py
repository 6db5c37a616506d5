"""Open bugs under overload and CPU starvation. See docs/known-issues.md."""

import concurrent.futures
import os

import pytest

from harness.known_issues import expect_known_issue, mark_known_issue


@pytest.fixture
def small_cluster(new_cluster):
    """Two shards on two CPUs."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[-2:])  # The servers inherit it.
    try:
        new_cluster.bring_up("--shards=2")
    finally:
        os.sched_setaffinity(0, cpus)
    return new_cluster


def run_bench(cluster, *flags):
    result = cluster.run_json_command("bench", "--timeout=5", *flags, expected_exit_code=None)
    assert result["wrong_answers"]["total"] == 0
    return result


def measure_write_latency_ms(cluster):
    return run_bench(cluster, "--duration=4", "--lookups-per-second=1")["writes"]["p50_ms"]


def flood_with_writes(cluster):
    return run_bench(cluster, "--duration=8", "--clients=1000", "--events-per-second=4000000")


@mark_known_issue("a waiting or delayed refusal takes up to 1 s")
def test_refusals_are_quick_under_a_flood_of_writes(small_cluster):
    writes = flood_with_writes(small_cluster)["writes"]
    assert writes["refusals"] > 0
    with expect_known_issue():
        assert writes["refusal_p99_ms"] <= 100


@mark_known_issue("each hop of a commit waits for the time slices of the other busy nodes")
def test_flood_of_lookups_does_not_double_the_latency_of_writes(small_cluster):
    idle_latency_ms = measure_write_latency_ms(small_cluster)
    flags = "--duration=6", "--events-per-second=1000", "--lookups-per-second=150000"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        flood = executor.submit(run_bench, small_cluster, *flags)
        latency_ms = measure_write_latency_ms(small_cluster)
    assert flood.result()["lookups"]["successes"] > 0
    with expect_known_issue():
        assert latency_ms <= 2 * idle_latency_ms


@mark_known_issue("a node cannot tell its own load from a slow machine")
def test_busy_writer_does_not_call_itself_slow(small_cluster):
    assert flood_with_writes(small_cluster)["writes"]["successes"] > 0
    logs = {name: small_cluster.read_log(name) for name in small_cluster.list_processes("node")}
    with expect_known_issue():
        assert [name for name, log in logs.items() if "this machine is slow" in log] == []
