"""Open bugs of API keys. See docs/known-issues.md."""

import time

from harness.commands import run_waybill
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until

KEY_LEASE_SECONDS = 10


@mark_known_issue("a replica ends a page by the size of its whole rows")
def test_page_size_does_not_depend_on_hidden_fields(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.create_key("admin")
    admin_api = new_cluster.get_api()
    admin_api.save_events([make_event("S1", second, secret="x" * 900_000) for second in range(8)])
    key = admin_api.run_query("/v1/keys", {"role": "read", "fields": ["status"]}).parse_json()
    page = admin_api.copy_with_key(key["key"]).get_timeline("S1")
    with expect_known_issue():
        assert len(page["events"]) == 8


@mark_known_issue(
    "nodes cannot tell a partition of most of them from an outage of the coordinators"
)
def test_revoked_key_ends_in_a_partition_of_most_nodes(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    processes = cluster.list_processes("coordinator")
    addresses = ",".join(process["rpc_address"] for process in processes.values())
    with cluster.network.partition_two_way(list(cluster.list_processes("node")), processes):
        command = "keys", "revoke", key["id"], "--coordinators", addresses
        assert "not confirmed" in run_waybill(*command, expected_exit_code=1).stderr
        time.sleep(2 * KEY_LEASE_SECONDS)
        with expect_known_issue():
            assert api.send_request("GET", "/metrics").status_code in (401, 503)
