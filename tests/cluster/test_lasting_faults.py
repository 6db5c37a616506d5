"""Faults that last, and that leave a process running."""

import contextlib
import re
import signal
import time

import pytest

from harness.etcd import EtcdMembers
from harness.events import assert_stored_once, make_batch
from harness.failing_io import FailingIo
from harness.health import (
    get_problems,
    get_stop_refusal,
    wait_until_safe_to_stop,
)
from harness.network import start_isolated_cluster
from harness.operations import (
    add_node,
    count_replicas,
    get_nodes,
    run_operation,
    set_settings,
)
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.waiting import wait_until


@pytest.fixture
def failing_io(tmp_path):
    return FailingIo(tmp_path / "rule")


@pytest.fixture
def faulty_cluster(new_cluster, failing_io):
    """One shard, and a spare node in each rack. failing_io controls the processes."""
    new_cluster.bring_up("--shards=1", "--spare-nodes=3", environment=failing_io.environment)
    yield new_cluster
    with contextlib.suppress(FileNotFoundError):
        failing_io.stop_failures()


def test_node_that_cannot_read_its_disk_is_reported_and_rebuilt(faulty_cluster, failing_io):
    cluster, events = faulty_cluster, make_batch(100)
    cluster.get_api().save_events(events)
    failing_io.start_failures("read", "EIO", "*/node-1/data/*")
    wait_until(lambda: "disk_failed" in get_problems(cluster), "a failed disk")
    assert "node-1 has a failed disk" in get_stop_refusal(cluster, "node-2")
    set_settings(cluster, rebuild_delay="3s")
    wait_until(lambda: count_replicas(cluster)["node-1"] == 0, "the rebuild of node-1")
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.parametrize("name", ["node-1", "node-2"])
def test_follower_with_a_hung_merge_is_reported_and_stops_on_a_signal(
    faulty_cluster, failing_io, name
):
    """One follower writes the merge, and the other checks it."""
    cluster = faulty_cluster
    failing_io.start_hanging("sync", f"*/{name}/data/staging/0*")

    def write_until_reported():
        cluster.get_api().save_events(make_batch(10))
        return f"{name} merges slowly" in [
            row["summary"] for row in cluster.get_status()["problems"]
        ]

    wait_until(write_until_reported, "the report of the stalled merge")
    wait_until(lambda: any(part["level"] for part in cluster.list_parts(0)), "a peer's merge")
    cluster.send_signal(signal.SIGTERM, name)
    wait_until(lambda: name not in cluster.get_pids(), f"the exit of {name}")


def is_cut_etcd_link_reported(cluster, third_name):
    problems = get_problems(cluster)
    if "etcd_member_down" in problems:
        # If the leadership moves to one end of the link, the other is reported as down instead.
        # That member may answer no request, so only the third is asked.
        status = EtcdMembers(cluster).get_status(third_name)
        return status.get("leader") not in (None, status["header"]["member_id"])
    return "etcd members" in str(problems.get("link_down"))


def wait_for_cut_etcd_link(cluster, third_name):
    # etcd notices a silent link after 5 s. An earlier report has another cause, and may end.
    time.sleep(10)
    wait_until(lambda: is_cut_etcd_link_reported(cluster, third_name), "the report of the cut link")
    assert not cluster.get_status()["healthy"]
    assert "etcd" in get_stop_refusal(cluster, third_name)


def test_remaining_etcd_members_must_reach_each_other(isolated_cluster):
    cluster = isolated_cluster
    leader_name = EtcdMembers(cluster).find_leader()
    first_name, second_name = sorted(cluster.list_processes("etcd").keys() - {leader_name})
    with cluster.network.partition_two_way([first_name], [second_name]):
        wait_for_cut_etcd_link(cluster, leader_name)
        with cluster.pause_processes(first_name):
            wait_until(lambda: "etcd_member_down" in get_problems(cluster), "a member that is down")
        min_end_time = time.monotonic() + 4

        def has_member_returned():
            # No answer before, at or after the return may approve the stop.
            get_stop_refusal(cluster, leader_name)
            is_reported = is_cut_etcd_link_reported(cluster, leader_name)
            return is_reported and time.monotonic() > min_end_time

        wait_until(has_member_returned, "the return of the member")
        assert "etcd" in get_stop_refusal(cluster, leader_name)
    wait_until_safe_to_stop(cluster, leader_name)


def test_etcd_link_that_only_one_end_calls_inactive_is_not_relied_on(isolated_cluster):
    cluster, members = isolated_cluster, EtcdMembers(isolated_cluster)
    leader_name = members.find_leader()
    first_name, second_name = sorted(cluster.list_processes("etcd").keys() - {leader_name})
    # The first member accepts each new stream, so it never notices that its messages are lost.
    with cluster.network.drop_replies([first_name], [second_name]):
        wait_for_cut_etcd_link(cluster, leader_name)
    wait_until_safe_to_stop(cluster, leader_name)


@pytest.mark.parametrize("was_third_lost", [False, True])
def test_rebuild_passes_over_two_spares_that_reach_no_replica(tmp_path, was_third_lost):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--spare-nodes=6") as cluster:
        name = add_node(cluster, "rack-0")  # Among equal nodes, the newest is the last choice.
        cluster.get_api().save_events(make_batch(100))
        set_settings(cluster, rebuild_delay="3s")
        with cluster.network.partition_two_way(["node-3", "node-6"], NODE_NAMES):
            cluster.kill_processes("node-0")
            if was_third_lost:
                with cluster.pause_processes(name):
                    time.sleep(8)  # Longer than the rebuild delay.
            target_names = []

            def is_rebuilt():
                names = set(cluster.list_replica_nodes(0))
                target_names.extend(names - {*NODE_NAMES, *target_names[-1:]})
                return names == {"node-1", "node-2", name}

            wait_until(is_rebuilt, f"the rebuild on {name}")
    assert max(map(target_names.count, target_names)) <= 2, target_names


def test_shard_on_two_racks_moves_to_a_third(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--racks=2")
    name = add_node(cluster, "rack-2")
    run_operation(cluster, "node", "replace", "node-1", name)
    assert count_replicas(cluster).keys() == {"node-0", "node-2", name}


def test_hung_tier_merges_leave_threads_for_queries_and_exports(faulty_cluster, failing_io):
    cluster = faulty_cluster
    events, _ = save_merged_part(cluster)
    failing_io.start_hanging("sync", "*/data/staging/0*")
    run_operation(cluster, "shard", "split", 1)  # The halves rewrite that part.

    def has_background_job(name):
        metrics = cluster.get_api(name).get_response("/metrics").body
        return re.search(rb'waybill_worker_jobs{lane="wb-background"} [1-9]', metrics)

    wait_until(lambda: any(map(has_background_job, NODE_NAMES)), "a hung merge")
    api = cluster.get_api()
    assert api.count_events() == len(api.export_events()) == len(events)


def test_shard_without_two_working_disks_refuses_writes_as_without_a_quorum(
    faulty_cluster, failing_io
):
    cluster = faulty_cluster
    cluster.run_command("local", "stop", "node-2")
    failing_io.start_hanging("sync", "*/node-1/data/*")
    api = cluster.get_api()
    wait_until(lambda: b"has no quorum" in api.post_events(make_batch(1)).body, "a quick refusal")
    failing_io.stop_failures()
    api.save_events(make_batch(1))


def test_last_copy_on_a_read_only_disk_is_backed_up(faulty_cluster, failing_io, tmp_path):
    cluster = faulty_cluster
    events, _ = save_merged_part(cluster)
    cluster.run_command("local", "stop", "node-1", "node-2")
    failing_io.start_failures("open", "EROFS", "*/node-0/data/staging/*")
    wait_until(lambda: {"disk_failed", "node_down"} <= get_problems(cluster).keys(), "both faults")
    assert run_operation(cluster, "backup", tmp_path / "backup")["backup"]["events"] == len(events)


def test_writer_that_can_call_only_its_own_rack_gives_up_its_role(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--spare-nodes=1") as cluster:
        run_operation(cluster, "replica", "add", "--shard", 1, "--node", "node-3")
        api = cluster.get_api("node-1")
        api.save_events(make_batch(1))
        with cluster.network.block_connections(["node-0", "node-3"], ["node-1", "node-2"]):
            api.save_events(make_batch(1))


def test_fourth_replica_on_two_racks_does_not_let_one_closed_port_stop_writes(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--racks=2", "--spare-nodes=2") as cluster:
        racks = {name: node["rack"] for name, node in cluster.list_processes("node").items()}
        names = [name for name, rack in racks.items() if rack == racks["node-0"]]
        assert racks["node-1"] != racks["node-0"] == racks["node-2"]
        run_operation(cluster, "replica", "add", "--shard", 1, "--node", names[-1])
        api = cluster.get_api()
        api.save_events(make_batch(1))
        with cluster.network.block_connections(names, ["node-1"]):
            api.save_events(make_batch(1))


def test_refusal_behind_a_cut_link_does_not_call_a_running_node_down(tmp_path):
    with (
        start_isolated_cluster(tmp_path / "cluster", 1) as cluster,
        cluster.network.block_connections(["node-0"], ["node-1"]),
    ):
        wait_until(lambda: "link_down" in get_problems(cluster), "the report of the link")
        api, path = cluster.get_api("node-0"), "/v1/nodes/node-0/safe-to-stop"
        wait_until(
            lambda: b"node-1 sends heartbeats" in api.get_response(path).body, "the true cause"
        )


def test_refusal_through_a_spare_names_a_cut_link_as_a_possible_cause(tmp_path):
    with (
        start_isolated_cluster(tmp_path / "cluster", 1, "--spare-nodes=1") as cluster,
        cluster.network.block_connections(["node-3"], ["node-1"]),
    ):
        api, path = cluster.get_api("node-3"), "/v1/nodes/node-0/safe-to-stop"
        text = b"node-1 is down or stopping, or cannot be reached from here"
        wait_until(lambda: text in api.get_response(path).body, "both possible causes")


def test_past_outage_of_the_spares_does_not_put_every_replica_on_one(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1")
    dead_name, *spare_names = [add_node(cluster, "rack-0") for _ in range(3)]
    run_operation(cluster, "shard", "split", 1)
    set_settings(cluster, rebuild_delay="3s")
    cluster.kill_processes(dead_name)

    def wait_for_state(name, expected_state, min_down_seconds=0):
        def has_state():
            node = get_nodes(cluster)[name]
            is_long_enough = (node["down_seconds"] or 0) >= min_down_seconds
            return node["state"] == expected_state and is_long_enough

        wait_until(has_state, f"the state {expected_state} of {name}")

    with cluster.pause_processes(spare_names[0]):
        wait_for_state(spare_names[0], "down", 7)  # It is lost after about 5 s.
    wait_for_state(spare_names[0], "up")
    run_operation(cluster, "node", "drain", "node-0")
    assert [count_replicas(cluster)[name] for name in spare_names] == [1, 1]
