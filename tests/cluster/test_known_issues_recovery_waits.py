"""Open bugs of a `recover` that waits for an absent node."""

from harness.commands import run_waybill, start_waybill
from harness.etcd import erase_etcd
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import save_bulk_events
from harness.waiting import wait_until
from harness.workload import hash_shipment_id


@mark_known_issue("recover fences every node before it verifies the parts of any shard")
def test_intact_shard_serves_stale_reads_while_recover_waits_for_another(cluster, tmp_path):
    damaged_names, intact_names = map(cluster.list_replica_nodes, (0, 1))
    events = save_bulk_events(cluster)
    shipment_id = max((event["shipment_id"] for event in events), key=hash_shipment_id)
    url = cluster.get_api(intact_names[0]).url
    cluster.wait_until_healthy()
    cluster.run_command("local", "stop", *damaged_names)
    for name in damaged_names[1:]:
        for path in cluster.get_data_directory(name).glob("parts/*"):
            path.unlink()
    erase_etcd(cluster)
    cluster.start_processes(*damaged_names[1:])
    read_arguments = "get", shipment_id, "--consistency=stale", "--timeout=3", "--endpoint", url
    run_waybill(*read_arguments)
    arguments = "recover", "--grace=1", "--allow-absent", "--dir", cluster.directory
    with start_waybill(tmp_path / "recover", *arguments) as command:
        wait_until(lambda: "waiting for every node" in command.read_stderr(), "the wait", 30)
        with expect_known_issue():
            run_waybill(*read_arguments)


@mark_known_issue("the first run restarts the nodes, which then cannot show that they are current")
def test_repeated_recover_does_without_the_same_absent_node(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-2")
    cluster.get_api().save_events(make_batch(100))
    erase_etcd(cluster)
    arguments = "recover", "--grace=1", "--dir", cluster.directory
    with start_waybill(tmp_path / "recover", *arguments) as command:
        wait_until(lambda: "verifying the parts" in command.read_stderr(), "the survey", 30, 0.001)
    with expect_known_issue():
        run_waybill(*arguments, "--timeout=8")
