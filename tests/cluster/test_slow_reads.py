"""A query leaves a replica whose reads are slow, although its syncs are not."""

import contextlib
import json
import subprocess
from pathlib import Path

from harness.operations import run_operation, save_bulk_events
from harness.scenarios import list_replicas_writer_first
from harness.waiting import wait_until


@contextlib.contextmanager
def delay_reads(cluster, name, delay_ms):
    pid = cluster.get_pids()[name]
    command_line = ["strace", "-fqq", "-o/dev/null", "--trace=preadv2", f"--attach={pid}"]
    with subprocess.Popen([*command_line, f"--inject=preadv2:delay_exit={delay_ms}000"]) as tracer:
        try:
            status_path = Path(f"/proc/{pid}/status")
            wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), "the tracer")
            yield
        finally:
            tracer.terminate()


def start_with_bulk_events(cluster):
    """Return the names of the writer and the followers."""
    cluster.bring_up("--shards=1")
    for _ in range(4):
        save_bulk_events(cluster)
    return list_replicas_writer_first(cluster, 0)


def run_queries(api, query_count, timeout_ms):
    query = {"aggregates": ["count"], "where": {"description": "a"}, "timeout_ms": timeout_ms}
    headers = {"Content-Type": "application/json"}
    for _ in range(query_count):
        api.send_request("POST", "/v1/query", json.dumps(query), headers).parse_json()


def test_first_query_on_a_slow_disk_is_answered(new_cluster):
    writer_name, follower_name, _ = start_with_bulk_events(new_cluster)
    with delay_reads(new_cluster, follower_name, 200):
        run_queries(new_cluster.get_api(writer_name), 16, 8000)


def test_query_does_not_return_from_slow_reads_to_a_hung_disk(new_cluster):
    writer_name, hung_name, slow_name = start_with_bulk_events(new_cluster)
    with (
        delay_reads(new_cluster, writer_name, 12),
        delay_reads(new_cluster, slow_name, 12),
        delay_reads(new_cluster, hung_name, 600_000),
    ):
        run_queries(new_cluster.get_api(writer_name), 8, 30_000)


def test_query_leaves_all_shards_of_a_slow_disk_together(new_cluster):
    writer_name, follower_name, _ = start_with_bulk_events(new_cluster)
    for shard_id in range(1, 32):
        run_operation(new_cluster, "shard", "split", shard_id)
    save_bulk_events(new_cluster)  # The gateway learns the writers, which queries avoid.
    with delay_reads(new_cluster, follower_name, 400):
        run_queries(new_cluster.get_api(writer_name), 8, 16_000)
