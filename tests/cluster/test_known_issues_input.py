"""Open bugs in the input formats, access control and the write path. See docs/known-issues.md."""

import contextlib
import os
import subprocess

from harness.api import build_timeline_path, retry_request
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until


@mark_known_issue("etcd misses its heartbeats, so nothing commits")
def test_starved_cluster_acknowledges_a_light_load(new_cluster):
    cpus = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cpus)
        os.sched_setaffinity(0, {max(cpus)})  # The servers and the busy loops inherit it.
        new_cluster.bring_up("--shards", 1, "--secure")
        for _ in range(12):
            command = ["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"]
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
        os.sched_setaffinity(0, cpus)
        flags = "--duration=8", "--timeout=5", "--events-per-second=1000", "--lookups-per-second=1"
        with expect_known_issue():
            new_cluster.run_command("bench", *flags)


@mark_known_issue("they cannot tell the partition from an outage, in which reads must continue")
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
        with expect_known_issue():
            wait_until(
                lambda: b"revoked" in api.send_request("GET", path, consistency="stale").body,
                "a refusal of the key",
                timeout_seconds=12,
            )


@mark_known_issue("it cannot tell the partition from an outage, in which metrics must work")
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
        with expect_known_issue():
            assert api.send_request("GET", "/metrics").status_code != 200
