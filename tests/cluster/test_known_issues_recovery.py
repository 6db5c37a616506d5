"""Open bugs of `recover`, of rollbacks of etcd and of restores. See README.md."""

import json
import signal

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import start_waybill
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch, make_event, sort_events
from harness.failing_io import FailingIo
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.log_rollback import restore_etcd, save_etcd
from harness.operations import run_operation
from harness.single_shard import NODE_NAMES
from harness.snapshots import quarantine_parts, restore_snapshot, save_snapshot
from harness.waiting import wait_until
from test_recover_absent import start_shard_and_kill_node
from test_unproven_erasures import (
    ERASE_REQUEST,
    EVENTS,
    crash_processes,
    get_writer_name,
    make_clock_environment,
    recover_from_crash,
    write_around_refused_erasure,
)


def read_unsynced_metadata(cluster, node_names):
    """Return the contents, by path, to which a power loss can reset the nodes' log positions."""
    with cluster.pause_processes(*node_names):
        return {
            path: path.read_bytes()
            for name in node_names
            for pattern in ("manifests/*[0-9]", "TOPOLOGY")
            for path in cluster.get_data_directory(name).glob(pattern)
        }


@mark_known_issue("the first part to be inserted again wins, and that can be the erasure")
def test_hidden_rollback_of_etcd_commits_no_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.get_api().save_events(EVENTS[:5])
    cluster.run_command("local", "stop", *NODE_NAMES)
    cluster.bring_up()  # The stop has completed the first journals.
    cluster.get_api().save_events(make_batch(1))
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).send_request(*ERASE_REQUEST).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*other_names)
    api = cluster.get_api(other_names[0])
    assert api.get_timeline("S1")["events"] == EVENTS[:5]
    contents_by_path = read_unsynced_metadata(cluster, other_names)
    save_etcd(cluster)
    pids = cluster.get_pids()
    for _ in range(5):  # A replica inserts its parts again one at a time, and oldest first.
        api.save_events(make_batch(1))
    assert api.save_events(EVENTS[5:])["inserted"] == 5
    crash_processes(cluster, pids)
    restore_etcd(cluster)
    for path, contents in contents_by_path.items():
        path.write_bytes(contents)
    cluster.start_processes(writer_name)
    cluster.bring_up()
    assert api.count_events() >= 6  # The rows of the lost commits are back.
    timeline = api.get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS


@mark_known_issue("without the log, only the clocks order a refused erasure and a later event")
def test_recover_beside_a_wrong_clock_commits_no_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    _, other_names = write_around_refused_erasure(
        cluster, signal.SIGKILL, should_crash=True, environment=make_clock_environment(120)
    )
    recover_from_crash(cluster)
    timeline = cluster.get_api(other_names[0]).get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS


@mark_known_issue("only a backup writes the cluster's erasures to the directory")
def test_restore_omits_the_events_that_were_erased_after_the_backup(new_cluster, tmp_path):
    directory, events = tmp_path / "backups", make_batch(2)
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events(events)
    run_operation(new_cluster, "backup", directory)
    erase_shipments(new_cluster.get_api(), [events[0]["shipment_id"]])
    assert new_cluster.get_api().export_events() == events[1:]
    with reserve_cluster(tmp_path / "target") as target_cluster:
        target_cluster.bring_up("--shards", 1)
        run_operation(target_cluster, "restore", directory)
        restored_events = target_cluster.get_api().export_events()
    assert events[1] in restored_events
    with expect_known_issue():
        assert events[0] not in restored_events


@mark_known_issue("a refused part that may have had two holders counts as committed")
def test_recover_ignores_the_order_of_a_refused_attempt_beside_an_absent_node(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = [make_event("S1", 0, event_id=str(index)) for index in range(3)]
    cluster.get_api().save_events(make_batch(1))
    cluster.wait_until_healthy()
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).post_events(events[2:]).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*other_names)
    api, pids = cluster.get_api(other_names[0]), cluster.get_pids()
    for event in events:
        assert api.save_events([event])["inserted"] == 1
    crash_processes(cluster, pids)
    recover_from_crash(cluster, other_names[1:])
    timeline = api.get_timeline("S1")["events"]
    assert sort_events(timeline) == sort_events(events)
    with expect_known_issue():
        assert timeline == events


@mark_known_issue("a row that no recovery has listed as pending gets a new commit version")
def test_feed_keeps_the_order_of_an_event_that_quarantine_restore_brings_back(
    new_cluster, tmp_path
):
    cluster, directory = new_cluster, tmp_path / "backups"
    events = [make_event("S1", 0, status=status) for status in ("first", "last")]
    cluster.bring_up("--shards", 1)
    save_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(events[:1])
    run_operation(cluster, "backup", directory)  # It provides a file of the event's part.
    restore_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(events[1:])
    quarantine_parts(cluster, list_stored_parts(directory).values())
    cluster.run_command("quarantine", "restore")
    assert cluster.get_api().get_timeline("S1")["events"] == events
    lines = cluster.run_command("changes").stdout.splitlines()
    feed_events = [json.loads(line)["event"] for line in lines]
    assert sort_events(feed_events) == sort_events(events)
    with expect_known_issue():
        assert feed_events == events


@mark_known_issue("only the interrupted run knows that the restarting node was current")
def test_recover_needs_no_flag_after_an_interruption_during_a_node_restart(
    new_cluster, tmp_path, monkeypatch
):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    with monkeypatch.context() as patch:
        for name, value in failing_io.environment.items():
            patch.setenv(name, str(value))
        events = start_shard_and_kill_node(cluster)
    erase_etcd(cluster)
    failing_io.start_hanging("open", "*/node-0/data/IDENTITY")  # Only a start opens it.
    try:
        with start_waybill(
            tmp_path / "recover", "recover", "--grace=1", "--dir", cluster.directory
        ):
            wait_until(
                lambda: "a recovery is surveying the node" in cluster.read_log("node-0"),
                "the restart of node-0",
            )
    finally:
        failing_io.stop_failures()
    result = cluster.run_command("recover", "--grace=1", "--timeout=15", expected_exit_code=None)
    if result.returncode != 0:
        assert "pass --allow-absent" in result.stderr
        cluster.run_command("recover", "--grace=1", "--allow-absent")
    assert_stored_once(cluster.get_api().export_events(), events)
    with expect_known_issue():
        assert result.returncode == 0, result.stderr
