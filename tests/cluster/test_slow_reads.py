"""A query leaves a replica whose reads are slow, although its syncs are not."""

import json
import subprocess
from pathlib import Path

from harness.operations import save_bulk_events
from harness.scenarios import list_replicas_writer_first
from harness.waiting import wait_until


def test_first_query_on_a_slow_disk_is_answered(new_cluster):
    new_cluster.bring_up("--shards=1")
    for _ in range(4):
        save_bulk_events(new_cluster)
    writer_name, follower_name, _ = list_replicas_writer_first(new_cluster, 0)
    api, pid = new_cluster.get_api(writer_name), new_cluster.get_pids()[follower_name]
    query = json.dumps({"aggregates": ["count"], "where": {"description": "a"}, "timeout_ms": 8000})
    headers = {"Content-Type": "application/json"}
    command_line = ["strace", "-fqq", "-o/dev/null", "--trace=preadv2", f"--attach={pid}"]
    with subprocess.Popen([*command_line, "--inject=preadv2:delay_exit=200000"]) as tracer:
        try:
            status_path = Path(f"/proc/{pid}/status")
            wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), "the tracer")
            for _ in range(16):
                api.send_request("POST", "/v1/query", query, headers).parse_json()
        finally:
            tracer.terminate()
