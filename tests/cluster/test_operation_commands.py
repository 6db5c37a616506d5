"""The commands that change the topology and the settings, without faults."""

import contextlib
import json

import pytest

from harness.api import Api
from harness.commands import start_waybill
from harness.events import assert_stored_once
from harness.operations import (
    add_node,
    add_node_beside,
    assert_settled,
    cancel_operation,
    count_replicas,
    forget_node,
    get_nodes,
    get_operation,
    get_refusal,
    get_replica_states,
    get_settings,
    limit_transfers,
    list_operations,
    list_shard_ids,
    run_operation,
    save_bulk_events,
    start_waiting_command,
    submit_operation,
    wait_for_operation,
    wait_for_replica_state,
)
from harness.waiting import wait_until


@pytest.fixture
def events(cluster):
    return save_bulk_events(cluster)


def assert_events_kept(cluster, events):
    assert_settled(cluster)
    assert_stored_once(cluster.get_api(cluster.list_replica_nodes(0)[0]).export_events(), events)


def test_add_and_remove_a_replica(cluster, events):
    old_node = cluster.list_replica_nodes(0)[0]
    new_node = add_node(cluster, "annex")
    operation = run_operation(cluster, "replica", "add", "--shard=1", "--node", new_node)
    assert (operation["kind"], operation["shards"]) == ("add_replica", [1])
    assert operation["start_time"] <= operation["finish_time"]
    assert all(step["done"] and new_node in step["description"] for step in operation["steps"])
    wait_for_replica_state(cluster, 1, new_node, "ready")
    assert len(cluster.list_replica_nodes(0)) == 4

    result = cluster.run_command("replica", "remove", "--shard=1", "--node", old_node, "--wait")
    assert f"(remove_replica 1 {old_node}) is done" in result.stdout
    assert count_replicas(cluster)[old_node] == 0
    assert_events_kept(cluster, events)


def test_wait_survives_the_loss_of_the_replaced_node(cluster, events, tmp_path):
    old_node = cluster.list_replica_nodes(0)[0]
    new_node = add_node_beside(cluster, old_node)
    arguments = ("node", "replace", old_node, new_node, "--wait", "--json")
    endpoint = cluster.get_api(old_node).url
    with contextlib.ExitStack() as stack:
        with limit_transfers(cluster):
            command = stack.enter_context(
                start_waybill(tmp_path / "replace", *arguments, "--endpoint", endpoint)
            )
            wait_for_replica_state(cluster, 1, new_node, "seeding")
            cluster.kill_processes(old_node)
        command.wait_for_exit()
    assert json.loads(command.read_stdout())["state"] == "done"
    assert "step 1 of 1" in command.read_stderr()
    assert len(list_operations(cluster)) == 1
    assert_events_kept(cluster, events)


def test_seeding_shows_in_the_status_and_can_be_cancelled(cluster, events, tmp_path):
    old_node = cluster.list_replica_nodes(0)[0]
    new_node = add_node_beside(cluster, old_node)
    arguments = ("node", "replace", old_node, new_node)
    with (
        limit_transfers(cluster),
        start_waiting_command(cluster, tmp_path / "replace", *arguments) as command,
    ):
        wait_for_replica_state(cluster, 1, new_node, "seeding")
        status = cluster.get_status()
        [operation] = status["operations"]
        assert (operation["state"], operation["target_node"]) == ("running", new_node)
        assert status["shards"][0]["writable"] and not status["healthy"]
        assert f"{new_node}:seeding" in cluster.run_command("status").stdout
        assert "replace_node" in cluster.run_command("operations", "list").stdout
        wait_until(
            lambda: get_operation(cluster, operation["id"])["remaining_bytes"], "an estimate"
        )

        # Neither command depends on a seeding replica.
        cluster.run_command("verify")
        cluster.run_command("local", "stop", new_node)
        cluster.bring_up()
        assert get_replica_states(cluster, 1)[new_node] == "seeding"

        assert cancel_operation(cluster, operation["id"])["state"] == "cancelled"
        command.wait_for_exit(1)
    assert json.loads(command.read_stdout())["state"] == "cancelled"
    assert "cancelled" in command.read_stderr().splitlines()[-1]
    wait_for_operation(cluster, operation["id"], "cancelled")
    assert count_replicas(cluster)[new_node] == 0
    assert_events_kept(cluster, events)


def test_drain_undrain_and_forget(cluster, events):
    new_node = add_node_beside(cluster, "node-0")
    assert get_nodes(cluster)[new_node]["load"] == 0
    run_operation(cluster, "node", "drain", "node-0")
    node = get_nodes(cluster)["node-0"]
    assert (node["drained"], node["load"]) == (True, 0)
    assert "drained" in cluster.run_command("status").stdout
    assert "drained" in get_refusal(cluster, "replica", "add", "--shard=1", "--node=node-0")
    run_operation(cluster, "node", "undrain", "node-0")
    assert not get_nodes(cluster)["node-0"]["drained"]

    forget_node(cluster, "node-0")
    assert "node-0" not in get_nodes(cluster)
    assert "permanently removed" in get_refusal(cluster, "node", "drain", "node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of the forgotten node")
    assert "node forget" in cluster.read_log("node-0").splitlines()[-1]
    cluster.bring_up()
    cluster.run_command("local", "down")
    result = cluster.bring_up()
    assert "node-0" not in cluster.get_pids()
    assert Api(result.stdout.split()[-1]).is_ready()
    assert add_node(cluster) == "node-7"
    assert_events_kept(cluster, events)


def test_split_and_merge(cluster, events):
    left_id, right_id = sorted(run_operation(cluster, "shard", "split", 1)["created_shards"])
    assert list_shard_ids(cluster) == [left_id, right_id, 2]
    assert cluster.run_json_command("parts", "--shard", left_id)["parts"]
    for arguments in (["parts"], ["replica", "add", "--node=node-3"]):
        error = get_refusal(cluster, *arguments, "--shard=1")
        assert f"shard 1 was split into shards {left_id} and {right_id}" in error
    replicas = cluster.run_json_command("verify", "--shard=1")["replicas"]
    assert {replica["shard"] for replica in replicas} == {left_id, right_id}
    assert "adjacent" in get_refusal(cluster, "shard", "merge", left_id, 2)
    assert_events_kept(cluster, events)

    [merged_id] = run_operation(cluster, "shard", "merge", right_id, 2)["created_shards"]
    assert list_shard_ids(cluster) == [left_id, merged_id]
    assert f"shard {merged_id} is a successor" in get_refusal(cluster, "parts", "--shard=2")
    assert_events_kept(cluster, events)


def test_rebalance_follows_its_dry_run(cluster, events):
    new_nodes = [add_node(cluster) for _ in range(3)]
    plan = cluster.run_json_command("rebalance", "--dry-run")
    assert (plan["id"], plan["state"]) == (None, "planned")
    text = cluster.run_command("rebalance", "--dry-run").stdout
    assert all(name in text for name in new_nodes)
    assert list_operations(cluster) == []

    assert len(run_operation(cluster, "rebalance")["steps"]) == len(plan["steps"])
    assert all(0.85 <= node["load"] <= 1.15 for node in get_nodes(cluster).values())
    assert cluster.run_json_command("rebalance", "--dry-run")["steps"] == []
    assert_events_kept(cluster, events)


def test_repeated_request_id_returns_the_first_operation(cluster):
    arguments = ("shard", "split", 1, "--request-id=ticket 7")
    operation_id = submit_operation(cluster, *arguments)
    wait_for_operation(cluster, operation_id)
    assert run_operation(cluster, *arguments)["id"] == operation_id
    assert len(list_operations(cluster)) == 1
    assert "request_id" in get_refusal(cluster, "shard", "split", 2, "--request-id=ticket 7")
    cluster.run_command("operations", "cancel", operation_id, expected_exit_code=1)
    assert get_operation(cluster, operation_id)["state"] == "done"


def test_safe_to_stop(cluster):
    stopped_node, peer, _ = cluster.list_replica_nodes(0)
    assert "is safe" in cluster.run_command("node", "safe-to-stop", stopped_node).stdout
    cluster.run_command("local", "stop", stopped_node)
    # The status still shows the stopped node as up.
    result = cluster.run_command("node", "safe-to-stop", peer, "--json", expected_exit_code=1)
    answer = json.loads(result.stdout)
    assert not answer["safe"]
    assert "shard 1" in answer["reasons"][0] and answer["reasons"][0] in result.stderr
    cluster.run_command("node", "safe-to-stop", cluster.list_replica_nodes(1)[0])

    cluster.run_command("local", "stop", *cluster.list_processes("coordinator"))
    cluster.run_command("node", "safe-to-stop", stopped_node, "--timeout=0", expected_exit_code=1)


def test_settings_have_units_and_survive_a_restart(cluster):
    expected_settings = get_settings(cluster)
    for name, text, expected_value in [
        ("max_transfer_rate", "1.5 GB/s", "1500MB/s"),
        ("min_transfer_rate", "1048576", "1MiB/s"),
        ("max_concurrent_seeds", "9", 9),
        ("rebuild_delay", "90m", "1h30m"),
        ("maintenance_mode", "on", True),
    ]:
        expected_settings[name] = expected_value
        assert cluster.run_json_command("settings", "set", name, text) == expected_settings
    cluster.run_command("local", "down")
    cluster.bring_up()
    assert cluster.run_command("settings", "get", "rebuild_delay").stdout == "1h30m\n"
    assert "Maintenance mode is on" in cluster.run_command("status").stdout
    api = cluster.get_api()
    assert api.run_query("/v1/settings", expected_settings).parse_json() == expected_settings
    assert api.get_response("/v1/settings").parse_json() == expected_settings


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["replica", "add", "--shard=9", "--node=node-0"], "shard 9"),
        (["replica", "add", "--shard=1", "--node=node-9"], "node-9"),
        (["node", "replace", "node-0", "node-4"], "rack"),
        (["node", "replace", "node-0", "node-1"], "already has a replica"),
        (["parts", "--shard=0"], "shard 0 does not exist"),
        (["replica", "add", "--shard=1", "--node=coordinator-0"], "coordinator-0"),
        (["replica", "remove", "--shard=1", "--node=node-0"], "fewer than"),
        (["node", "replace", "node-0", "node-0"], "itself"),
        (["node", "replace", "node-0", "node-9"], "node-9"),
        (["node", "forget", "node-0"], "replica"),
        (["node", "drain", "\x1b[2J"], "[2J"),
        (["node", "safe-to-stop", "a/b?c"], "a/b?c"),
        (["shard", "split", 9], "shard 9"),
        (["shard", "merge", 1, 1], "not adjacent"),
        (["operations", "cancel", 99], "operation 99"),
        (["operations", "wait", 99], "operation 99"),
        (["settings", "set", "max_transfer_rate", "100Mb/s"], "expected a rate"),
        (["settings", "set", "max_transfer_rate", "100"], "must be from"),
        (["settings", "set", "rebuild_delay", "30"], "with a unit"),
        (["settings", "set", "maintenance_mode", ""], "false, true"),
    ],
)
def test_refusal_names_the_cause(shared_cluster, arguments, expected_text):
    error = get_refusal(shared_cluster, *arguments)
    *retry_lines, last_line = error.splitlines()
    assert expected_text in last_line
    assert not any(last_line.removeprefix("waybill: ") in line for line in retry_lines)
    assert "\x1b" not in error


@pytest.mark.parametrize(
    ("path", "body", "expected_text"),
    [
        ("/v1/operations", {}, '"kind" is missing'),
        ("/v1/operations", {"kind": "rebuild_node", "node": "node-0"}, "expected one of"),
        ("/v1/operations", {"kind": "drain_node"}, 'requires "node"'),
        ("/v1/operations", {"kind": "rebalance", "node": "node-0"}, 'does not take "node"'),
        ("/v1/operations", {"kind": "merge_shards", "shards": [0]}, "takes 2 shard id"),
        ("/v1/operations", {"kind": "split_shard", "shards": [-1]}, "a shard id"),
        ("/v1/operations", {"kind": "split_shard", "shards": [2**32]}, "a shard id"),
        ("/v1/operations", {"kind": "split_shard", "shards": 0}, "an array"),
        ("/v1/operations", {"kind": "rebalance", "dry_run": "yes"}, "a boolean"),
        ("/v1/operations", {"kind": "rebalance", "dryrun": True}, "unknown parameter"),
        ("/v1/operations/first/cancel", {}, "expected an integer"),
        ("/v1/settings", {"rebuild_delay": 60}, "with a unit"),
        ("/v1/settings", {"transfer_rate": 4096}, "unknown parameter"),
    ],
)
def test_malformed_request(api, path, body, expected_text):
    assert expected_text in api.run_query(path, body).parse_error(400)["message"]


def test_wrong_method(api):
    response = api.send_request("DELETE", "/v1/operations")
    assert "use GET or POST" in response.parse_error(405)["message"]
    assert response.headers["Allow"] == "GET, POST, HEAD"
    assert api.send_request("GET", "/v1/operations/1/cancel").headers["Allow"] == "POST"
