"""`coordinator replace` for a host that the command reaches, but the cluster does not."""

from harness.events import make_batch


def test_replacement_ignores_the_status_of_the_cut_off_host(isolated_cluster):
    cluster, names = isolated_cluster, ["coordinator-0", "etcd-0"]
    # The command asks coordinator-0 first, which answers from its memory if it was the appender.
    cluster.kill_processes("coordinator-1", "coordinator-2")
    cluster.get_api().save_events(make_batch(1))
    cluster.start_processes("coordinator-1", "coordinator-2")
    cluster.wait_until_healthy()
    with cluster.network.partition_two_way(names, cluster.list_processes().keys() - names):
        cluster.get_api().save_events(make_batch(1))
        cluster.run_command("coordinator", "replace", "coordinator-0", "coordinator-3")
    coordinator_names = {row["name"] for row in cluster.get_status()["coordinators"]}
    assert coordinator_names == {"coordinator-1", "coordinator-2", "coordinator-3"}
