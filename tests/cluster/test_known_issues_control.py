"""Known issues of etcd and `recover`. See README.md."""

import time

from harness.certificates import connect_to, is_etcd_answering, issue_expiring_identity
from harness.credentials import Credentials
from harness.etcd import erase_etcd, send_request
from harness.etcd_delays import delay_etcd_syncs
from harness.etcd_forks import RELAUNCH_MESSAGE, start_forked_member
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.waiting import wait_until


@mark_known_issue("the timeouts, and etcd's election timeout, grow only after failures")
def test_no_write_fails_when_every_etcd_sync_starts_to_take_500_ms(cluster, members):
    api, leader_name = cluster.get_api(), members.find_leader()
    # Slow syncs cause an election sooner or later, and the pause does so at once.
    with delay_etcd_syncs(cluster, 500_000), cluster.pause_processes(leader_name):
        for _ in range(5):
            with expect_known_issue():
                assert api.post_events(make_batch(1)).status_code == 200


@mark_known_issue("the journal of release 1 then looks as if a part file had been deleted")
def test_recover_succeeds_after_a_power_loss_of_release_1_nodes(new_cluster):
    cluster = new_cluster
    cluster.directory.mkdir(parents=True, exist_ok=True)
    (cluster.directory / "node.toml").write_text("merge_fan_in = 2\n")
    cluster.bring_up("--shards", 1)
    _, paths = save_merged_part(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    journals = {path: path.read_bytes() for path in cluster.directory.glob("*/data/manifests/*")}
    cluster.start_processes(*NODE_NAMES)
    for event_count in (1, 999):
        cluster.get_api().save_events(make_batch(event_count))
    wait_until(lambda: not any(path.exists() for path in paths), "the next merge")
    # The state that a power loss left of release 1, which did not sync its journals.
    cluster.kill_processes(*NODE_NAMES)
    for path, contents in journals.items():
        path.write_bytes(contents)
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    with expect_known_issue():
        cluster.run_command("recover")


@mark_known_issue("the supervisor compares the members' states only once a second")
def test_forked_etcd_member_answers_no_request(cluster, members, tmp_path):
    url = members.get_url("etcd-0")
    start_forked_member(cluster, tmp_path)

    def has_stopped():
        assert '"kvs"' not in (send_request(url, "get", "branch") or "")
        return RELAUNCH_MESSAGE in cluster.read_log("etcd-0")

    with expect_known_issue():
        wait_until(has_stopped, "a new launch plan")


@mark_known_issue("only etcd sees a client's certificate, and checks it only in the handshake")
def test_connection_of_an_etcd_client_ends_when_its_certificate_expires(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--secure")
    directory, path = new_cluster.directory / "tls", tmp_path / "expiring.pem"
    address = new_cluster.list_processes()["etcd-0"]["http_url"].removeprefix("https://")
    expiry_time = issue_expiring_identity(path, directory / "ca-key.pem", 15)
    with connect_to(address, Credentials(directory / "ca.pem", path)) as stream:
        timeout_seconds = expiry_time + 5 - time.time()
        with expect_known_issue():
            wait_until(lambda: not is_etcd_answering(stream), "a disconnection", timeout_seconds)
