"""Without a coordinator, reads do not wait for a replica that was still being seeded."""

import time

from harness.api import build_timeline_path
from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.events import make_timeline
from harness.operations import (
    STALLING_TRANSFER_RATE,
    get_operation,
    save_bulk_events,
    set_settings,
    submit_operation,
)
from harness.waiting import wait_until


def test_reads_continue_while_a_seed_is_down(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    api = new_cluster.get_api()
    save_bulk_events(new_cluster)
    set_settings(new_cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
    operation_id = submit_operation(new_cluster, "replica", "add", "--shard", 1, "--node", "node-3")
    wait_until(lambda: get_operation(new_cluster, operation_id)["copied_bytes"], "a copied byte")
    new_cluster.kill_processes("node-3")
    events = make_timeline(3)
    token = api.save_events(events)["token"]
    new_cluster.kill_processes(*new_cluster.list_processes("coordinator"))
    # From then on, the coordinators' last answer is too old for a bounded read.
    time.sleep(BOUNDED_STALENESS_SECONDS)
    assert api.get_timeline(events[0]["shipment_id"], "bounded", token=token)["events"] == events


def test_reads_continue_without_a_seed_that_one_replica_has_not_heard_from(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    api = new_cluster.get_api()
    path = build_timeline_path(save_bulk_events(new_cluster)[0]["shipment_id"])
    set_settings(new_cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
    operation_id = submit_operation(new_cluster, "replica", "add", "--shard", 1, "--node", "node-3")
    wait_until(lambda: get_operation(new_cluster, operation_id)["copied_bytes"], "a copied byte")
    new_cluster.kill_processes("node-3", "node-2")
    new_cluster.start_processes("node-2")
    wait_until(new_cluster.get_api("node-2").is_ready, "the readiness of node-2")
    new_cluster.kill_processes(*new_cluster.list_processes("coordinator"))
    time.sleep(BOUNDED_STALENESS_SECONDS)
    wait_until(lambda: api.send_request("GET", path).status_code == 200, "a bounded read")
