"""Open leaks of API keys. See README.md."""

import statistics
import time

from harness.api import build_timeline_path
from harness.commands import run_waybill
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until
from test_key_lease import LEASE_SECONDS
from test_limited_keys import create_key


@mark_known_issue("the nodes cannot tell a partition from a power loss of the coordinators")
def test_revoked_key_ends_in_a_partition_that_the_command_cannot_cross(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    key = cluster.create_key("read")
    nodes, coordinators = cluster.list_processes("node"), cluster.list_processes("coordinator")
    apis = [cluster.get_api(name).copy_with_key(key["key"]) for name in nodes]

    def list_status_codes():
        path = build_timeline_path("a")
        return {api.send_request("GET", path, consistency="stale").status_code for api in apis}

    wait_until(lambda: list_status_codes() == {200}, "the new key")
    addresses = ",".join(process["rpc_address"] for process in coordinators.values())
    with cluster.network.partition_two_way(nodes, coordinators):
        result = run_waybill(
            *("keys", "revoke", key["id"], "--coordinators", addresses),
            expected_exit_code=None,
            group_id=cluster.network.marks["coordinator-0"],  # On that side of the partition.
        )
        assert result.returncode == 0 or "not confirmed" in result.stderr, result.stderr
        time.sleep(LEASE_SECONDS + 2)
        status_codes = list_status_codes()
    wait_until(lambda: list_status_codes() == {401}, "the revocation after the partition")
    with expect_known_issue():
        assert 200 not in status_codes


@mark_known_issue("a replica reads the hidden events before it filters them")
def test_response_time_of_a_limited_key_does_not_depend_on_hidden_events(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.create_key("admin")
    admin_api = new_cluster.get_api()
    for start_index in range(0, 300_000, 100_000):
        indexes = range(start_index, start_index + 100_000)
        admin_api.save_events([make_event("HIDDEN", index, customer_id="C2") for index in indexes])
    key = create_key(new_cluster, where={"customer_id": ["C1"]}).parse_json()["key"]
    api = admin_api.copy_with_key(key)
    durations_by_id = {"HIDDEN": [], "ABSENT": []}
    for _ in range(50):
        for shipment_id, durations in durations_by_id.items():
            start_time = time.monotonic()
            assert api.get_timeline(shipment_id)["events"] == []
            durations.append(time.monotonic() - start_time)
    # Other load on the machine affects the lower quartile little.
    hidden_seconds, absent_seconds = (
        statistics.quantiles(durations)[0] for durations in durations_by_id.values()
    )
    with expect_known_issue():
        assert hidden_seconds <= 2 * absent_seconds
