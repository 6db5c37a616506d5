"""The appender and etcd's leader share a host, and leave it when it is slow."""

import pytest

from harness.etcd import EtcdMembers
from harness.recorded_load import record_load
from harness.slow_processes import delay_syncs, limit_cpu
from harness.waiting import wait_until


def find_appender(cluster):
    return next(row["name"] for row in cluster.get_status()["coordinators"] if row["active"])


def get_member_name(coordinator_name):
    return coordinator_name.replace("coordinator", "etcd")


def wait_for_shared_host(cluster, excluded_name=None):
    """Return the name of the appender, once its member is etcd's leader."""

    def find_shared_host():
        name = find_appender(cluster)
        is_shared = EtcdMembers(cluster).find_leader() == get_member_name(name)
        return is_shared and name != excluded_name and name

    return wait_until(find_shared_host, "etcd's leader on the appender's host")


def wait_for_diagnosis(cluster, name, stage, expected_kind):
    def is_in_status():
        status = cluster.get_status()
        rows = {row["name"]: row for row in status["nodes"] + status["coordinators"]}
        is_listed = any(
            problem["kind"] == expected_kind and problem["summary"].startswith(f"{name} has a slow")
            for problem in status["problems"]
        )
        return is_listed and rows[name]["slow_stage"] == stage and status["healthy"]

    def is_in_metrics():
        line = f'waybill_cluster_machine_slow{{machine="{name}",stage="{stage}"}} 1'
        return line.encode() in cluster.get_api().get_response("/metrics/cluster").body

    wait_until(is_in_status, f"the slow stage {stage} of {name} in a healthy status")
    wait_until(is_in_metrics, f"the slow stage {stage} of {name} in the metrics")


def slow_down_machine(cluster, names, stage):
    pids = [cluster.get_pids()[name] for name in names]
    if stage == "disk":
        return delay_syncs(pids[-1:], delay_us=60_000)
    if stage == "cpu":
        return limit_cpu(pids, share=1 / 7)
    other_names = cluster.list_processes().keys() - names
    return cluster.network.delay_packets(names, other_names, delay_seconds=0.06)


def test_etcd_leader_follows_the_appender(cluster, members):
    with record_load(cluster) as load:
        name = wait_for_shared_host(cluster)
        members.move_leader(min(set(members.list_names()) - {get_member_name(name)}))
        name = wait_for_shared_host(cluster)
        cluster.kill_processes(name)
        load.wait_for_service()
        wait_for_shared_host(cluster, excluded_name=name)
        cluster.start_processes(name)


@pytest.mark.parametrize("stage", ["network", "disk", "cpu"])
def test_both_roles_leave_a_slow_host(isolated_cluster, stage):
    cluster = isolated_cluster
    with record_load(cluster) as load:
        name = wait_for_shared_host(cluster)
        with slow_down_machine(cluster, [name, get_member_name(name)], stage):
            wait_for_shared_host(cluster, excluded_name=name)
            wait_for_diagnosis(cluster, name, stage, "coordinator_slow")
            load.wait_for_service()


def test_status_names_a_slow_node(isolated_cluster):
    cluster = isolated_cluster
    with record_load(cluster), slow_down_machine(cluster, ["node-1"], "network"):
        wait_for_diagnosis(cluster, "node-1", "network", "node_slow")
