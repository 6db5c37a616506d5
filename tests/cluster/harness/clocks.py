"""Processes with a wrong wall clock."""

import json

from harness.commands import BINARY_PATH
from harness.upgrades import restart_processes, start_release_cluster
from harness.waiting import wait_until

# It puts a process 400 days ahead.
WRONG_CLOCK_PATH = BINARY_PATH.with_name("libwaybill_wrong_clock.so")


def restart_with_wrong_clocks(cluster, *names):
    cluster.kill_processes(*names)
    cluster.run_command("local", "start", *names, environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    cluster.wait_until_healthy()


def start_with_fast_minority(cluster, upgraded_names, duration=None):
    """Run three of five release 2 nodes, with fast clocks on two and on the coordinators.

    A retention of duration is set while all nodes still run.
    """
    start_release_cluster(cluster, 2, "--shards=1", "--spare-nodes=2")
    restart_processes(cluster, BINARY_PATH, *upgraded_names)
    restart_with_wrong_clocks(cluster, "node-0", "node-1", *cluster.list_processes("coordinator"))
    if duration is not None:
        cluster.run_command("retention", "set", duration, "--yes")
    cluster.kill_processes("node-3", "node-4")
    wait_until(
        lambda: [node["state"] for node in cluster.get_status()["nodes"]].count("down") == 2,
        "the absence of the spares",
    )


def assert_latest_is_refused(api, shipment_id):
    """Assert that latest without `to` fails until its error names the clocks."""
    body = json.dumps({"shipment_ids": [shipment_id]})

    def names_clocks():
        response = api.send_request(
            "POST", "/v1/shipments/latest", body, {"Content-Type": "application/json"}
        )
        return "correct the clocks" in response.parse_error(503)["message"]

    wait_until(names_clocks, "a refusal that names the clocks")
