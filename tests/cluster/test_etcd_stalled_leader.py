"""An etcd leader whose heartbeats arrive, while its entries do not."""

import time

import pytest

from harness.etcd import EtcdMembers, send_request
from harness.events import assert_stored_once, make_batch
from harness.network import CLIENT_NAME, start_isolated_cluster
from harness.waiting import wait_until

PAUSE_MESSAGE = "etcd's leader cannot commit"


def list_fault_matches(cluster, leader_name, scope):
    """A host is the leader and its coordinator."""
    host_names = [leader_name, leader_name.replace("etcd", "coordinator")]
    other_names = [CLIENT_NAME, *(set(cluster.list_processes()) - set(host_names))]
    follower_names = [name for name in cluster.list_processes("etcd") if name != leader_name]
    sender_names, receiver_names = {
        "to_followers": ([leader_name], follower_names),
        "from_host": (host_names, other_names),
        "to_host": (other_names, host_names),
    }[scope]
    return cluster.network.build_one_way_matches(sender_names, receiver_names)


@pytest.mark.parametrize(
    "scope",
    [
        "to_followers",
        pytest.param("from_host", marks=pytest.mark.soak),
        pytest.param("to_host", marks=pytest.mark.soak),
    ],
)
def test_writes_continue_if_the_etcd_leader_drops_large_packets(tmp_path, scope):
    with start_isolated_cluster(tmp_path / "cluster", 2) as cluster:
        time.sleep(5)  # The appender first moves the leader to its own host.
        api, leader_name = cluster.get_api(), EtcdMembers(cluster).find_leader()
        events = []
        matches = list_fault_matches(cluster, leader_name, scope)
        # The log records of two shards are smaller than a real MTU.
        with cluster.network.drop_packets(matches, "meta length > 300"):
            for _ in range(100):
                batch = make_batch(40)
                wait_until(
                    lambda batch=batch: api.post_events(batch).status_code == 200, "a write", 20
                )
                events += batch
        cluster.wait_until_healthy()
        assert_stored_once(api.export_events(), events)


def test_leader_is_not_paused_while_the_others_are_no_quorum(tmp_path):
    """The pause would abort a snapshot that the remaining follower needs."""
    with start_isolated_cluster(tmp_path / "cluster", 2) as cluster:
        cluster.kill_processes(*cluster.list_processes("coordinator"))  # They move the leader.
        members = EtcdMembers(cluster)
        leader_name = members.find_leader()
        dead_name, follower_name = (name for name in members.list_names() if name != leader_name)
        leader_url, log_offset = members.get_url(leader_name), len(cluster.read_log(leader_name))
        cluster.kill_processes(dead_name)
        matches = cluster.network.build_one_way_matches([leader_name], [follower_name])
        with cluster.network.drop_packets(matches, "meta length > 1400"):
            send_request(leader_url, "put", "large", "x" * 10_000)
            time.sleep(4)
        assert PAUSE_MESSAGE not in cluster.read_log(leader_name)[log_offset:]


@pytest.mark.soak
def test_idle_leader_is_not_paused(cluster):
    cluster.kill_processes(*cluster.list_processes("coordinator"))
    time.sleep(10)
    assert not any(PAUSE_MESSAGE in cluster.read_log(n) for n in cluster.list_processes("etcd"))
