"""Open bugs beside absent nodes. The README's known issues describe each."""

import json

from harness.commands import BINARY_PATH
from harness.events import make_event, make_shipment_id
from harness.known_issues import mark_known_issue
from harness.upgrades import restart_processes, start_release_1_cluster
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
    wait_until(
        lambda: api.send_request("GET", "/v1/export", consistency="strong").status_code == 200,
        "a strong read",
        TIMEOUT_SECONDS,
    )


@mark_known_issue("the first use of a zone needs the votes of four of the six nodes")
def test_local_times_are_saved_while_half_of_the_voting_nodes_are_down(new_cluster):
    cluster = new_cluster
    start_release_1_cluster(cluster, "--shards", 2)
    stopped_names, name = cluster.list_replica_nodes(0), cluster.list_replica_nodes(1)[0]
    restart_processes(cluster, BINARY_PATH, name)
    cluster.kill_processes(*stopped_names)
    api, local_time = cluster.get_api(name), {"event_time": "2026-07-15T00:30:00"}

    def insert_new_events():
        events = [make_event(make_shipment_id()) | local_time for _ in range(20)]
        return json.loads(api.post_events(events, timezone="Europe/Berlin").body).get("inserted")

    wait_until(insert_new_events, "a write of local times to the other shard", TIMEOUT_SECONDS)
