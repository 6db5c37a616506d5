"""safe-to-stop notices a fault that is too recent for the periodic checks."""

from harness.etcd import EtcdMembers
from harness.failing_io import FailingIo
from harness.health import get_stop_refusal, wait_until_safe_to_stop
from harness.network import start_isolated_cluster


def test_safe_to_stop_does_not_rely_on_an_etcd_link_that_was_just_cut(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        leader_name = EtcdMembers(cluster).find_leader()
        first_name, second_name = cluster.list_processes("etcd").keys() - {leader_name}
        wait_until_safe_to_stop(cluster, leader_name)
        with cluster.network.partition_two_way([first_name], [second_name]):
            cluster.run_command("node", "safe-to-stop", leader_name, expected_exit_code=1)


def test_safe_to_stop_does_not_rely_on_a_link_to_the_etcd_leader_that_was_just_cut(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        leader_name = EtcdMembers(cluster).find_leader()
        cut_name, stopped_name = cluster.list_processes("etcd").keys() - {leader_name}
        wait_until_safe_to_stop(cluster, stopped_name)
        with cluster.network.partition_two_way([leader_name], [cut_name]):
            assert "etcd" in get_stop_refusal(cluster, stopped_name)


def test_safe_to_stop_does_not_rely_on_a_disk_that_has_just_begun_to_hang(new_cluster, tmp_path):
    failing_io = FailingIo(tmp_path / "rule")
    new_cluster.bring_up("--shards=1", environment=failing_io.environment)
    wait_until_safe_to_stop(new_cluster, "node-1")
    failing_io.start_hanging("sync", "*/node-2/data/*")
    try:
        assert "node-2/data/" in get_stop_refusal(new_cluster, "node-1")
    finally:
        failing_io.stop_failures()
    wait_until_safe_to_stop(new_cluster, "node-1")
