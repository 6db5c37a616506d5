"""Indexed queries beside a replica whose reads hang."""

import json

from harness.commands import run_tool
from harness.failing_io import FailingIo
from harness.rack_restart import GENERATOR_PATH
from harness.single_shard import NODE_NAMES


def test_indexed_query_avoids_a_hung_disk(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards", 1)
    cluster.run_command("local", "stop", *NODE_NAMES)
    output = run_tool(GENERATOR_PATH, "--dir", cluster.directory, "--history", 20, 20_000)
    # Each query has another shipment, whose blocks are not in the cache.
    timelines = iter(json.loads(output)["shards"][0]["timelines"])
    cluster.run_command("local", "start", *NODE_NAMES, environment=failing_io.environment)
    cluster.wait_until_healthy()
    cluster.run_command("index", "add", "order_number", "--wait")
    for hung_name in NODE_NAMES:
        cluster.wait_until_healthy()
        apis = [cluster.get_api(name) for name in NODE_NAMES if name != hung_name]
        failing_io.start_hanging("read", f"*/{hung_name}/data/*")
        try:
            for api in apis * 4:  # The gateway chooses the replica.
                timeline = next(timelines)
                where = {"order_number": timeline[0]["order_number"]}
                body = json.dumps({"where": where, "timeout_ms": 10_000})
                headers = {"Content-Type": "application/json"}
                response = api.send_request("POST", "/v1/query", body, headers)
                assert response.status_code == 200, response.body
                assert response.parse_json()["events"] == timeline
        finally:
            failing_io.stop_failures()
