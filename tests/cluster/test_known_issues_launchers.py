"""An open bug of an upgrade that omits the etcd launchers. docs/known-issues.md describes it."""

from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.upgrades import restart_processes, start_previous_release
from harness.waiting import wait_until


@mark_known_issue("etcd launchers do not register, so finalize cannot check their release")
def test_two_etcd_members_resume_after_a_finalize_beside_older_launchers(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    names = [*cluster.list_processes("node"), *cluster.list_processes("coordinator")]
    restart_processes(cluster, BINARY_PATH, *names)
    cluster.run_command("upgrade", "finalize", expected_exit_code=None)
    cluster.run_command("local", "stop", "etcd-2")
    api = cluster.get_api()
    api.save_events(make_batch(10))  # Both remaining members then have every record.
    cluster.run_command("local", "stop", "etcd-0", "etcd-1")
    cluster.start_processes("etcd-0", "etcd-1")
    with expect_known_issue():
        wait_until(lambda: api.post_events(make_batch(1)).status_code == 200, "a write", 20)
