"""The first release of the current cluster version runs beside this code, and replaces it."""

from harness.change_load import record_changes
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_tool
from harness.events import sort_events
from harness.history import History
from harness.operations import run_operation
from harness.recording_client import RecordingClient
from harness.releases import CURRENT_VERSION, get_release_binary
from harness.scenarios import wait_for_insert_merges
from harness.upgrades import run_rolling_restart
from harness.waiting import wait_until
from harness.workload import END_TIME

ORDER_COUNT = 100
RESTORED_EVENT_COUNT = 5000  # Enough for a restore to attach their part.


def write_backup(directory, binary_path):
    """Return its events, which are within the time range of a ChangeLoad, and their Writes."""
    events = [
        {"shipment_id": f"restored-{index}", "event_time": END_TIME, "order": index % ORDER_COUNT}
        for index in range(RESTORED_EVENT_COUNT)
    ]
    with reserve_cluster(directory / "source") as source:
        source.bring_up("--shards", 1, "--binary", binary_path)
        client = RecordingClient(History(), {"node-0": source.get_api().url})
        for batch in events[::2], events[1::2]:
            client.post_events("node-0", [client.intern_event(event) for event in batch])
            source.get_api().save_events(batch)  # Unlike the recorded attempt, this is retried.
        wait_until(lambda: all(part["level"] for part in source.list_parts(0)), "an insert merge")
        run_operation(source, "backup", directory / "backup")
    return events, client.history.writes


def restart_with(cluster, binary_path, *names):
    for name in names:
        cluster.run_command("local", "stop", name)
        cluster.run_command("local", "start", name, "--binary", binary_path)
        cluster.wait_until_healthy()


def count_versions(cluster):
    return len({node["binary_version"] for node in cluster.get_status()["nodes"]})


def test_upgrade_and_rollback_under_load(new_cluster, tmp_path):
    cluster, old_binary = new_cluster, get_release_binary(CURRENT_VERSION)
    restored_events, restored_writes = write_backup(tmp_path, old_binary)
    cluster.bring_up("--shards", 1, "--binary", old_binary)
    cluster.run_command("index", "add", "order")
    phases = [
        # Each binary merges in one of the two mixtures, and the other checks its outputs.
        (lambda: restart_with(cluster, BINARY_PATH, "node-0", "coordinator-0"), 2),
        (lambda: restart_with(cluster, BINARY_PATH, "node-1", "coordinator-1"), 2),
        (lambda: run_rolling_restart(cluster, BINARY_PATH), 1),
        (lambda: run_rolling_restart(cluster, old_binary), 1),
    ]
    run_operation(cluster, "restore", tmp_path / "backup")
    with record_changes(cluster) as changes:
        changes.history.writes += restored_writes
        for index, (restart, version_count) in enumerate(phases):
            restart()
            wait_until(lambda count=version_count: count_versions(cluster) == count, "the versions")
            changes.wait_for_service()
            wait_for_insert_merges(cluster, 0)
            query = {"where": {"order": index}, "consistency": "strong"}
            expected = [event for event in restored_events if event["order"] == index]
            for name in cluster.list_processes("node"):
                events = cluster.get_api(name).run_query("/v1/query", query).parse_json()["events"]
                assert sort_events(events) == sort_events(expected)
            run_operation(cluster, "backup", tmp_path / "mixed")
            for binary_path in old_binary, BINARY_PATH:
                run_tool(binary_path, "backup", "verify", tmp_path / "mixed")
    for name in cluster.list_processes("node"):
        log = cluster.read_log(name)
        assert "refusing a peer's merge" not in log
        assert "damaged index" not in log
    cluster.run_command("verify")
