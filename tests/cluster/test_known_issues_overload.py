"""Open bugs under overload and CPU starvation. See README.md."""

import concurrent.futures

import pytest

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.small_cluster import measure_write_latency_ms, run_bench, start_small_cluster


@pytest.fixture
def small_cluster(new_cluster):
    return start_small_cluster(new_cluster)


def flood_with_writes(cluster):
    return run_bench(cluster, "--duration=8", "--clients=1000", "--events-per-second=4000000")


@mark_known_issue("when the rate falls suddenly, the queued batches are refused after 1 s")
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
