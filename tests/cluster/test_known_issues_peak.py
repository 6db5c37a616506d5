"""The open delay of a rack's failure in peak season. See README.md."""

import concurrent.futures
import os
import time

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.slow_processes import limit_cpu
from harness.small_cluster import run_bench
from test_known_issues_delays import STANDARD_EVENTS_PER_SHARD, pin_process

SHARD_COUNT = 3
STANDARD_LOOKUPS_PER_SHARD = 625  # In a second.
# Twice the standard load, and a backlog of as many events.
PEAK_FLAGS = (
    "--duration=12",
    f"--events-per-second={4 * SHARD_COUNT * STANDARD_EVENTS_PER_SHARD}",
    f"--lookups-per-second={2 * SHARD_COUNT * STANDARD_LOOKUPS_PER_SHARD}",
)
SATURATED_CPU_SHARE = 0.25  # Of one CPU, for all nodes of a rack.


@mark_known_issue("without a rack, each commit waits for the saturated replica of another")
def test_rack_failure_beside_saturated_machines_does_not_delay_writes_by_seconds(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", SHARD_COUNT)
    processes, nodes = cluster.list_processes(), cluster.list_processes("node").values()
    [appender_name] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    failed_rack = processes[appender_name]["rack"]
    failed_names = [name for name in processes if processes[name]["rack"] == failed_rack]
    saturated_rack = min({node["rack"] for node in nodes} - {failed_rack})
    saturated_pids = [node["pid"] for node in nodes if node["rack"] == saturated_rack]
    for pid in saturated_pids:
        pin_process(pid, max(os.sched_getaffinity(0)))

    with (
        limit_cpu(saturated_pids, SATURATED_CPU_SHARE, period_seconds=0.02),
        concurrent.futures.ThreadPoolExecutor(1) as executor,
    ):
        steady_p50_ms = run_bench(cluster, *PEAK_FLAGS)["writes"]["p50_ms"]
        load = executor.submit(run_bench, cluster, *PEAK_FLAGS)
        time.sleep(1)
        cluster.kill_processes(*failed_names)
        writes = load.result()["writes"]
    assert writes["successes"] > 0
    with expect_known_issue():
        # The second bound excludes a delay that the load causes with all racks.
        assert writes["p50_ms"] <= max(1000, 2 * steady_p50_ms)
        assert writes["failures"] == 0  # A write fails after 5 s.
