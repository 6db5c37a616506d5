"""Clusters on few CPUs, and loads that report their latencies."""

import os


def start_small_cluster(new_cluster, *flags):
    """Two shards on two CPUs."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cpus)[-2:])  # The servers inherit it.
    try:
        new_cluster.bring_up("--shards=2", *flags)
    finally:
        os.sched_setaffinity(0, cpus)
    return new_cluster


def run_bench(cluster, *flags):
    result = cluster.run_json_command("bench", "--timeout=5", *flags, expected_exit_code=None)
    assert result["wrong_answers"]["total"] == 0
    return result


def measure_write_latency_ms(cluster):
    return run_bench(cluster, "--duration=4", "--lookups-per-second=1")["writes"]["p50_ms"]
