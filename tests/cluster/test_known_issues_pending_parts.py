"""Open bugs of parts whose rows must be inserted again."""

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch, make_event
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.single_shard import NODE_NAMES, merge_insert_parts, save_merged_part
from harness.unmerged_parts import (
    post_uncommitted_events,
    save_unmerged_part,
    truncate_segments,
)
from harness.upgrades import replace_binary, start_previous_release
from harness.waiting import wait_until
from test_recover_unlisted import damage_quarantine_entry_and_kill_peer, leave_uncommitted_part

SERVICE_TIMEOUT_FLAG = "--timeout=15"
DAY_SECONDS = 86_400


def restart_coordinators(cluster):
    """Running ones would show that no part without a journal entry has committed."""
    coordinator_names = list(cluster.list_processes("coordinator"))
    cluster.kill_processes(*coordinator_names)
    cluster.start_processes(*coordinator_names)


def destroy_pending_copies(cluster, holder_name, absent_name):
    """Truncate the holder's segments during a `recover` without absent_name. Start every node."""
    present_names = [name for name in NODE_NAMES if name != absent_name]
    interrupt_recovery(cluster, "--allow-absent", "--grace=1", node_names=present_names)
    truncate_segments(cluster, holder_name)
    cluster.start_processes(*present_names)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.start_processes(absent_name)
    wait_until(cluster.get_api(absent_name).is_ready, f"the readiness of {absent_name}")


@mark_known_issue("without a running coordinator, an absent replica counts as a second holder")
def test_uncommitted_part_stops_being_pending_when_the_absent_replica_returns(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events, writer_name, peer_names = leave_uncommitted_part(cluster)
    restart_coordinators(cluster)
    destroy_pending_copies(cluster, writer_name, peer_names[0])
    with expect_known_issue():
        export = cluster.run_command("export", SERVICE_TIMEOUT_FLAG)
    assert len(export.stdout.splitlines()) == len(events)


@mark_known_issue("in cluster version 3, a quarantine entry does not show that it never committed")
def test_unfinalized_recover_ignores_a_damaged_entry_after_a_restart_of_coordinators(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    replace_binary(cluster)
    damage_quarantine_entry_and_kill_peer(cluster)
    erase_etcd(cluster)
    restart_coordinators(cluster)
    with expect_known_issue():
        cluster.run_command("recover", "--allow-absent", "--grace=1", SERVICE_TIMEOUT_FLAG)


@mark_known_issue("a merge output does not replace a part of the recovered manifest")
def test_recover_uses_the_merge_output_of_the_absent_holder(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.run_command("local", "stop", "node-2")
    holder_names = NODE_NAMES[:2]
    events = save_unmerged_part(cluster, holder_names)
    disk_faults.copy_directory(cluster.get_data_directory("node-0"), tmp_path / "node-0")
    cluster.start_processes(*holder_names)
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    merge_insert_parts(cluster, lambda: make_batch(1))
    coordinator_names = list(cluster.list_processes("coordinator"))
    cluster.run_command("local", "stop", *holder_names, *coordinator_names)
    # Only the merge output of node-1 has the rows. The coordinators forget the later inserts.
    truncate_segments(cluster, "node-1")
    disk_faults.copy_directory(tmp_path / "node-0", cluster.get_data_directory("node-0"))
    for name in coordinator_names:
        disk_faults.wipe_directory(cluster.get_data_directory(name))
    erase_etcd(cluster)
    cluster.start_processes(*coordinator_names)
    destroy_pending_copies(cluster, "node-0", "node-1")
    entries = cluster.run_json_command("quarantine", "inspect", "--node", "node-1")["entries"]
    assert sum(entry["readable"] for entry in entries) >= len(events)
    with expect_known_issue():
        cluster.run_command("recover", "--force", SERVICE_TIMEOUT_FLAG)
    assert_stored_once(cluster.get_api().export_events(), events)


@mark_known_issue("a shard stays unconfirmed until two replicas have inserted every undecided row")
def test_undecided_row_beside_a_lost_part_blocks_no_other_day(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    _, part_paths = save_merged_part(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    truncate_segments(cluster, *NODE_NAMES)  # A segment may have another copy of that part.
    cluster.bring_up()
    cluster.get_api().save_events([make_event("other", DAY_SECONDS)])  # It elects a writer.
    coordinator_names = list(cluster.list_processes("coordinator"))
    api = cluster.get_api()
    with cluster.pause_processes(*coordinator_names):
        post_uncommitted_events(cluster, api, make_batch(100))
        cluster.kill_processes(*coordinator_names)
    for path in part_paths:
        path.unlink()
    cluster.start_processes(*coordinator_names, *NODE_NAMES)
    later_time = make_event("later", 10 * DAY_SECONDS)["event_time"]
    with expect_known_issue():
        cluster.run_command(
            "export", "--from", later_time, "--consistency=strong", SERVICE_TIMEOUT_FLAG
        )
