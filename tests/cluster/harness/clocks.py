"""Processes with a wrong wall clock."""

import json

from harness.commands import BINARY_PATH
from harness.waiting import wait_until

# It puts a process 400 days ahead.
WRONG_CLOCK_PATH = BINARY_PATH.with_name("libwaybill_wrong_clock.so")


def restart_with_wrong_clocks(cluster, *names):
    cluster.kill_processes(*names)
    cluster.run_command("local", "start", *names, environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    cluster.wait_until_healthy()


def assert_latest_is_refused(api, shipment_id):
    """Assert that latest without `to` fails until its error names the clocks."""
    body = json.dumps({"shipment_ids": [shipment_id]})

    def names_clocks():
        response = api.send_request(
            "POST", "/v1/shipments/latest", body, {"Content-Type": "application/json"}
        )
        return "correct the clocks" in response.parse_error(503)["message"]

    wait_until(names_clocks, "a refusal that names the clocks")
