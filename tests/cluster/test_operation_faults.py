"""Faults and cancellations at each observable step of an operation, under the recorded load.

Each 30 seconds of --fault-duration add one random combination of a role and a fault to every step.
"""

import contextlib
import itertools
import math
import os
import random
import signal
import time

from harness.disk_faults import wipe_directory
from harness.operation_client import OperationClient, list_hosts
from harness.recorded_load import record_load
from harness.waiting import wait_until

SECONDS_PER_ROUND = 30
# Half of the faults outlast the time after which the coordinator considers a node down.
HOLD_SECONDS = (0, 2.5)
MOVE_ROLES = ("source", "recipient", "donor", "writer", "coordinator")
CUTOVER_ROLES = ("donor", "writer", "coordinator")
ROLES_BY_STEP = {
    ("replace_node", "seeding"): MOVE_ROLES,
    ("replace_node", "promoted"): MOVE_ROLES,
    ("replace_node", "leaving"): MOVE_ROLES,
    ("drain_node", "released"): MOVE_ROLES,
    ("add_replica", "seeding"): ("recipient", *CUTOVER_ROLES),
    ("remove_replica", "leaving"): ("source", *CUTOVER_ROLES),
    ("split_shard", "start"): CUTOVER_ROLES,
    ("split_shard", "cutover"): CUTOVER_ROLES,
    ("merge_shards", "start"): CUTOVER_ROLES,
    ("merge_shards", "leaving"): MOVE_ROLES,
    ("merge_shards", "cutover"): CUTOVER_ROLES,
    ("rebalance", "seeding"): MOVE_ROLES,
}


def select_cases(combinations_by_step, pytestconfig):
    """Return (step, combination) pairs. Each round takes the next combination of every step."""
    round_count = math.ceil(pytestconfig.getoption("--fault-duration") / SECONDS_PER_ROUND)
    return [
        (step, rows[index])
        for index in range(round_count)
        for step, rows in combinations_by_step.items()
        if index < len(rows)
    ]


def prepare_request(client, kind, step):
    """Change the topology so that an operation of the kind passes through the step."""
    if kind == "merge_shards" and step == "start":
        # A merge that needs a copy is refused while its target is down.
        split = client.run_operation(**client.make_request("split_shard"))
        return {"kind": kind, "shards": split["created_shards"]}
    placements = {frozenset(list_hosts(shard)) for shard in client.get_status()["shards"]}
    if kind == "remove_replica" or (kind == "merge_shards" and len(placements) == 1):
        addition = client.run_operation(**client.make_request("add_replica"))
        client.cluster.wait_until_healthy()
        if kind == "merge_shards":
            [shard] = [
                row for row in client.get_status()["shards"] if row["id"] in addition["shards"]
            ]
            [source] = set(client.list_surplus_hosts(shard)) - {addition["node"]}
            client.run_operation("remove_replica", shards=addition["shards"], node=source)
    return client.make_request(kind)


def freeze_at_step(client, kind, step, role):
    """Repeat the operation until the step is seen, and pause the process that has the role.

    Return the request, the operation's id and the name of the process.
    """

    def run_attempt():
        request = prepare_request(client, kind, step)
        pids = client.cluster.get_pids()
        observation = client.observe_step(request, step)
        if not (name := observation and observation.names_by_role[role]):
            client.restore_layout()
            return None
        # Every fault starts with a signal, because a command would outlast the step.
        os.kill(pids[name], signal.SIGSTOP)
        client.load.add_note(f"{kind} is at the step {step}; the {role} is {name}")
        client.select_endpoint([name])
        return request, observation.operation_id, name

    return wait_until(run_attempt, f"a {role} at the step {step} of {kind}")


def destroy_node(load, name):
    load.cluster.kill_processes(name)
    load.record_quarantine()
    wipe_directory(load.cluster.get_data_directory(name))
    load.record_quarantine(name)


@contextlib.contextmanager
def inject_fault(load, fault, name):
    """The process must be paused."""
    cluster = load.cluster
    if fault == "pause":
        with cluster.pause_processes(name):
            yield
    elif fault == "partition":
        with cluster.network.partition_two_way([name], cluster.list_processes().keys() - {name}):
            cluster.send_signal(signal.SIGCONT, name)
            yield
    else:
        if fault == "wipe":
            destroy_node(load, name)
        else:
            cluster.kill_processes(name)
        yield
        cluster.start_processes(name)


def check_result(client, request, operation):
    """Check that the topology is what the finished operation has promised."""
    status = client.get_status()
    hosts = {shard["id"]: list_hosts(shard) for shard in status["shards"]}
    kind, node_name = request["kind"], request.get("node")
    if kind in ("add_replica", "remove_replica"):
        assert (node_name in hosts[request["shards"][0]]) == (kind == "add_replica"), status
    elif kind in ("replace_node", "drain_node"):
        assert not any(node_name in names for names in hosts.values()), status
        assert kind == "drain_node" or any(request["target_node"] in row for row in hosts.values())
    elif kind == "rebalance":
        assert all(0.85 <= node["load"] <= 1.15 for node in status["nodes"]), status
    else:
        assert len(operation["created_shards"]) == (2 if kind == "split_shard" else 1), operation
        assert hosts.keys() >= set(operation["created_shards"]), status
        assert hosts.keys().isdisjoint(request["shards"]), status


def test_fault_at_each_step(isolated_cluster_with_spares, seed, pytestconfig):
    rng = random.Random(seed)
    combinations_by_step = {}
    for step, roles in ROLES_BY_STEP.items():
        combinations = [
            combination
            for combination in itertools.product(roles, ("kill", "pause", "partition", "wipe"))
            if combination != ("coordinator", "wipe")  # A coordinator has no data directory.
        ]
        combinations_by_step[step] = rng.sample(combinations, len(combinations))
    with record_load(isolated_cluster_with_spares, seed) as load:
        client = OperationClient(load, rng)
        for (kind, step), (role, fault) in select_cases(combinations_by_step, pytestconfig):
            load.add_note(f"case: {fault} the {role} at the step {step} of {kind}")
            request, operation_id, name = freeze_at_step(client, kind, step, role)
            end_time = time.monotonic() + client.rng.choice(HOLD_SECONDS)
            with inject_fault(load, fault, name):
                operation_id = operation_id or client.submit_operation(request)
                load.wait_for_service()
                time.sleep(max(0, end_time - time.monotonic()))
            check_result(client, request, client.wait_for_success(operation_id))
            client.restore_layout()


def test_permanent_loss_of_a_node_at_each_step(isolated_cluster_with_spares, pytestconfig):
    roles_by_step = {
        "seeding": ("recipient", "source", "donor"),
        "promoted": ("source", "donor", "recipient"),
        "leaving": ("donor", "recipient", "source"),
        "released": ("recipient", "donor", "source"),
    }
    with record_load(isolated_cluster_with_spares) as load:
        client = OperationClient(load, random.Random(0))
        for step, role in select_cases(roles_by_step, pytestconfig):
            load.add_note(f"case: lose the {role} at the step {step}")
            request, operation_id, name = freeze_at_step(client, "drain_node", step, role)
            destroy_node(load, name)
            client.set_settings(rebuild_delay="3s")
            load.wait_for_service()

            def is_rebuilt(name=name):
                status = client.get_status()
                return status["healthy"] and all(
                    name not in list_hosts(shard) for shard in status["shards"]
                )

            wait_until(is_rebuilt, f"three complete replicas of each shard without {name}")
            check_result(client, request, client.wait_for_success(operation_id))
            client.set_settings(rebuild_delay="30m")
            load.cluster.start_processes(name)
            client.restore_layout()


def get_placement(client):
    return {shard["id"]: set(list_hosts(shard)) for shard in client.get_status()["shards"]}


def cancel_at_step(client, kind, step):
    """Return the request if the cancellation has left a step undone, or else None."""
    request = prepare_request(client, kind, step)
    initial_placement = get_placement(client)
    observation = client.observe_step(request, step)
    if observation and client.send_cancellation(observation.operation_id):
        client.wait_for_operations()
        operation = client.get_operation(observation.operation_id)
        assert operation["state"] == "cancelled", operation
        status = client.get_status()
        assert not any(node["drained"] for node in status["nodes"]), status
        assert all(list_hosts(shard) == list_hosts(shard, "active") for shard in status["shards"])
        done_count = sum(row["done"] for row in operation["steps"])
        assert (get_placement(client) == initial_placement) == (done_count == 0), operation
        if done_count < len(operation["steps"]):
            return request
    client.restore_layout()
    return None


def test_cancellation_at_each_step(new_cluster):
    new_cluster.bring_up("--shards=2", "--spare-nodes=3")
    with record_load(new_cluster) as load:
        client = OperationClient(load, random.Random(0))
        for kind, step in [
            ("replace_node", "seeding"),
            ("replace_node", "promoted"),
            ("drain_node", "leaving"),
            ("remove_replica", "leaving"),
            ("merge_shards", "seeding"),
            ("rebalance", "cutover"),
            ("rebalance", "released"),
        ]:
            load.add_note(f"case: cancel {kind} at the step {step}")
            request = wait_until(
                lambda kind=kind, step=step: cancel_at_step(client, kind, step),
                f"a cancellation of {kind} at the step {step}",
            )
            load.wait_for_service()
            new_cluster.wait_until_healthy()
            # Repeating the command does the rest.
            check_result(client, request, client.run_operation(**request))
            client.restore_layout()
