"""Open bugs of etcd's elections. See docs/known-issues.md."""

from harness.etcd_delays import delay_etcd_syncs, list_member_pids
from harness.etcd_forks import copy_members, restore_members
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.log_rollback import MEMBER_NAMES
from harness.slow_processes import limit_cpu
from harness.waiting import wait_until
from test_etcd_forks import MARK_MESSAGE
from test_etcd_supervision import (
    NORMAL_ELECTION_TIMEOUT_MS,
    SYNC_DELAY_US,
    list_election_timeouts,
)


@mark_known_issue("a launcher reads the marks of excluded members only through a leader")
def test_forked_member_that_starts_without_a_quorum_does_not_lead(cluster, members, tmp_path):
    copy_members(cluster, tmp_path)
    for name in MEMBER_NAMES * 3:  # Each transfer raises the term of the branch that is lost.
        members.move_leader(name)
    members.put_key("etcd-0", "lost")
    restore_members(cluster, tmp_path, MEMBER_NAMES[1:])
    cluster.run_command("local", "start", *MEMBER_NAMES[1:], "--force-start")
    wait_until(
        lambda: any(MARK_MESSAGE in cluster.read_log(name) for name in MEMBER_NAMES[1:]), "the mark"
    )
    members.put_key("etcd-1", "kept", repeat_count=30)
    cluster.start_processes(*cluster.list_processes("coordinator"))
    api = cluster.get_api()
    api.save_events(make_batch(10))

    cluster.kill_processes("etcd-2")
    log_offset = len(cluster.read_log("etcd-0"))
    cluster.start_processes("etcd-0")
    wait_until(
        lambda: any(
            message in cluster.read_log("etcd-0")[log_offset:]
            for message in ("became leader", "will rejoin")
        ),
        "the launch plan of etcd-0",
    )
    cluster.start_processes("etcd-2")
    with expect_known_issue():
        wait_until(lambda: api.post_events(make_batch(1)).status_code == 200, "a write", 20)
        members.wait_for_voters()
        assert all(members.has_key(name, "kept") for name in MEMBER_NAMES)


@mark_known_issue("one commit of over 50 ms outweighs four faster ones")
def test_election_timeout_returns_to_normal_on_half_of_the_cpu_time(cluster, members):
    leader_name = members.find_leader()
    with delay_etcd_syncs(cluster, SYNC_DELAY_US), cluster.pause_processes(leader_name):
        wait_until(
            lambda: max(list_election_timeouts(cluster)) > NORMAL_ELECTION_TIMEOUT_MS,
            "a longer election timeout",
        )
    members.wait_for_voters()
    # The pauses of 60 ms are shorter than the normal election timeout.
    with limit_cpu(list_member_pids(cluster), share=0.5, period_seconds=0.12), expect_known_issue():
        wait_until(
            lambda: list_election_timeouts(cluster) == [NORMAL_ELECTION_TIMEOUT_MS] * 3,
            "the normal election timeout",
            40,
        )
