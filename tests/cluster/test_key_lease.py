"""A node accepts API keys only while a coordinator or most nodes answer it."""

import time

from harness.api import build_timeline_path, retry_request
from harness.commands import run_waybill
from harness.waiting import wait_until

LEASE_SECONDS = 10


def test_replicas_that_are_cut_off_together_refuse_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    names, other_name = cluster.list_replica_nodes(0), cluster.list_replica_nodes(1)[0]
    admin_api = cluster.get_api(other_name).copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api(names[0]).copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    with cluster.network.partition_two_way(names, cluster.list_processes().keys() - set(names)):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        path = build_timeline_path("a")
        wait_until(
            lambda: b"revoked" in api.send_request("GET", path, consistency="stale").body,
            "a refusal of the key",
            timeout_seconds=12,
        )


def test_isolated_node_refuses_its_metrics_to_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    admin_api = cluster.get_api().copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    with cluster.network.partition_two_way(
        ["node-2"], cluster.list_processes().keys() - {"node-2"}
    ):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        path = build_timeline_path("a")
        wait_until(lambda: b"revoked" in api.send_request("GET", path).body, "a refusal of reads")
        assert api.send_request("GET", "/metrics").status_code != 200


def test_revoked_key_ends_in_a_partition_of_most_nodes(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    key = cluster.create_key("read")
    nodes = list(cluster.list_processes("node"))
    apis = [cluster.get_api(name).copy_with_key(key["key"]) for name in nodes]

    def list_status_codes():
        return {api.send_request("GET", "/metrics").status_code for api in apis}

    wait_until(lambda: list_status_codes() == {200}, "the new key")
    processes = cluster.list_processes("coordinator")
    addresses = ",".join(process["rpc_address"] for process in processes.values())
    with cluster.network.partition_two_way(nodes, processes):
        command = "keys", "revoke", key["id"], "--coordinators", addresses
        assert "not confirmed" in run_waybill(*command, expected_exit_code=1).stderr
        assert list_status_codes() == {401}


def test_most_nodes_accept_keys_without_a_coordinator(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    names = cluster.list_replica_nodes(0)
    api = cluster.get_api(names[0]).copy_with_key(cluster.create_key("read")["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    cluster.kill_processes(
        *cluster.list_processes("coordinator"), *cluster.list_replica_nodes(1)[1:]
    )
    end_time = time.monotonic() + LEASE_SECONDS + 1
    while time.monotonic() < end_time:
        assert api.send_request("GET", "/metrics").status_code == 200
        assert (
            api.send_request("GET", build_timeline_path("a"), consistency="stale").status_code
            == 200
        )
        time.sleep(0.1)
