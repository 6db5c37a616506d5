"""Without a coordinator, reads do not wait for a replica that was still being seeded."""

import time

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
