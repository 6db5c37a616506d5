"""Open bugs beside absent nodes. See README.md."""

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until

TIMEOUT_SECONDS = 10


@mark_known_issue("the two absent replicas may be the only witnesses of a rollback of etcd")
def test_two_of_four_replicas_serve_after_a_restart_of_all_coordinators(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    name = cluster.run_json_command("local", "add-node", "--rack", "rack-1")["name"]
    cluster.run_command("replica", "add", "--shard", 1, "--node", name, "--wait")
    coordinator_names = list(cluster.list_processes("coordinator"))
    cluster.kill_processes("node-1", name, *coordinator_names)
    cluster.start_processes(*coordinator_names)
    api = cluster.get_api()
    with expect_known_issue():
        wait_until(
            lambda: api.send_request("GET", "/v1/export", consistency="strong").status_code == 200,
            "a strong read",
            TIMEOUT_SECONDS,
        )
