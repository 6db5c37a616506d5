"""Rolling upgrades from the previous release, and rollbacks to it."""

import json
import shutil

import pytest

from harness import disk_faults
from harness.commands import BINARY_PATH, run_tool, start_waybill
from harness.operations import limit_transfers, wait_for_operation
from harness.power_loss import find_skip_reason, mount_disks
from harness.recorded_load import record_load
from harness.releases import (
    CURRENT_PART_FORMAT,
    CURRENT_VERSION,
    PREVIOUS_PART_FORMAT,
    get_previous_binary,
)
from harness.retention import DAY, get_cutoff, make_aged_events
from harness.scenarios import (
    save_incompressible_events,
    wait_for_insert_merges,
    wait_until_verified,
)
from harness.upgrades import (
    finalize_upgrade,
    has_current_metadata,
    list_outdated_processes,
    list_part_formats,
    replace_binary,
    restart_processes,
    run_rolling_restart,
    start_previous_release,
    submit_maintenance,
)
from harness.waiting import wait_until

RETENTION_DAYS = 20_000  # The recorded load's events are younger.
SKIP_REASON = find_skip_reason()


def list_quarantine_entries(cluster):
    return cluster.run_json_command("quarantine", "list")["entries"]


def test_upgrades_and_rollbacks_during_maintenance(new_cluster, tmp_path):
    cluster, backup_directory = new_cluster, tmp_path / "backups"
    old_binary = get_previous_binary()
    start_previous_release(cluster, "--shards", 2, "--spare-nodes", 1)
    all_names = list_outdated_processes(cluster)
    some_names = ["coordinator-0", "node-0", "node-4"]
    phases = [
        (lambda: restart_processes(cluster, BINARY_PATH, *some_names), all_names - {*some_names}),
        (lambda: restart_processes(cluster, old_binary, *some_names), all_names),
        (lambda: run_rolling_restart(cluster, BINARY_PATH), set()),
        (lambda: run_rolling_restart(cluster, old_binary, "--batch-size=3"), all_names),
        (lambda: run_rolling_restart(cluster, BINARY_PATH, "--batch-size=3"), set()),
    ]
    with record_load(cluster, has_other_events=True) as load:
        save_incompressible_events(load)
        wait_until_verified(cluster)
        initial_ids = {entry["id"] for entry in list_quarantine_entries(cluster)}
        for index, (restart, expected_outdated_names) in enumerate(phases):
            load.add_note(f"phase {index}")
            expired_events = make_aged_events(50, (RETENTION_DAYS - index + 0.5) * DAY)
            cluster.get_api().save_events(expired_events)
            cluster.run_command("retention", "set", f"{RETENTION_DAYS - index}d", "--yes")
            with limit_transfers(cluster, "256KiB/s"):
                operation_ids = submit_maintenance(cluster, backup_directory / str(index))
                restart()
            for operation_id in operation_ids:
                wait_for_operation(cluster, operation_id)
            wait_for_insert_merges(cluster, 0)
            assert list_outdated_processes(cluster) == expected_outdated_names
            if expected_outdated_names:
                cluster.run_command("upgrade", "finalize", expected_exit_code=1)
            assert not has_current_metadata(cluster)
            assert list_part_formats(cluster) == {PREVIOUS_PART_FORMAT}
            assert cluster.get_api().count_events(to=get_cutoff(cluster).isoformat()) == 0
            run_tool(old_binary, "backup", "verify", backup_directory / str(index))

        pids = cluster.get_pids()
        with limit_transfers(cluster, "256KiB/s"):
            operation_ids = submit_maintenance(cluster, backup_directory / "finalize")
            assert finalize_upgrade(cluster)["cluster_version"] == CURRENT_VERSION
        for operation_id in operation_ids:
            wait_for_operation(cluster, operation_id)
        run_tool(BINARY_PATH, "backup", "verify", backup_directory / "finalize")
        wait_until(lambda: has_current_metadata(cluster), "the new format")
        wait_until(lambda: CURRENT_PART_FORMAT in list_part_formats(cluster), "the new part format")
        assert cluster.get_pids() == pids
        entries = list_quarantine_entries(cluster)
        assert {entry["id"] for entry in entries} == initial_ids, entries


def test_rollback_reads_every_file_and_fills_an_empty_disk(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    # The new binary writes every file of node-1, including a quarantine record.
    cluster.run_command("local", "down")
    disk_faults.wipe_directory(cluster.get_data_directory("node-1"))
    replace_binary(cluster)
    with record_load(cluster) as load:
        wait_for_insert_merges(cluster, 0)
        (cluster.get_data_directory("node-1") / "parts/stray").write_text("stray")
        cluster.run_command("verify", expected_exit_code=None)
        [entry] = wait_until(lambda: list_quarantine_entries(cluster), "a quarantine entry")
        cluster.run_command("local", "stop", "node-2")
        disk_faults.wipe_directory(cluster.get_data_directory("node-2"))
        run_rolling_restart(cluster, get_previous_binary())
        load.wait_for_service()
        assert len(list_outdated_processes(cluster)) == 6
        [old_entry] = list_quarantine_entries(cluster)
        assert old_entry.items() <= entry.items()
        assert "ignoring" not in cluster.read_log("node-1")


@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
def test_old_release_starts_after_a_power_loss_of_the_new_binary(new_cluster, tmp_path):
    cluster = new_cluster
    names = [f"{role}-{index}" for role in ("node", "etcd") for index in range(3)]
    mount_points = [cluster.directory / name / "data" for name in names]
    with mount_disks(tmp_path / "disks", mount_points) as disks:
        try:
            start_previous_release(cluster, "--shards", 1)
            with record_load(cluster) as load:
                for seed in range(2):
                    replace_binary(cluster)
                    wait_for_insert_merges(cluster, 0)
                    disks.cut_power(cluster.get_pids().values())
                    disks.power_on(seed=seed)
                    load.record_quarantine(*load.nodes)
                    cluster.bring_up("--binary", get_previous_binary())
                    load.wait_for_service()
            # Any release keeps a part that was synced but not yet committed at a power loss.
            for entry in list_quarantine_entries(cluster):
                assert "not in manifest version" in entry["detail"], entry
        finally:
            if cluster.exists():
                disks.cut_power(cluster.get_pids().values())


def test_rolling_restart_halts_at_a_failing_node_and_resumes(new_cluster, tmp_path):
    cluster, binary_path = new_cluster, tmp_path / "waybill"
    start_previous_release(cluster, "--shards", 1)
    fault_path = cluster.directory / "node-1/fault"  # In its working directory.
    fault_path.write_text("the injected start-up error\n")
    binary_path.write_text(
        f'#!/bin/sh\nif [ -e fault ]; then cat fault; exit 1; fi\nexec "{BINARY_PATH}" "$@"\n'
    )
    binary_path.chmod(0o755)
    initial_pids = cluster.get_pids()
    result = cluster.run_command("local", "upgrade", "--binary", binary_path, expected_exit_code=1)
    assert "node-1 exited" in result.stderr and "the injected start-up error" in result.stderr
    cluster.wait_until_healthy()
    assert list_outdated_processes(cluster) == {"node-1", "node-2"}
    halted_pids = cluster.get_pids()
    assert dict(halted_pids.items() & initial_pids.items()).keys() == {"node-2"}

    fault_path.unlink()
    assert "waybill upgrade finalize" in run_rolling_restart(cluster, binary_path).stdout
    assert dict(cluster.get_pids().items() - halted_pids.items()).keys() == {"node-1", "node-2"}


def test_killed_rolling_restart_resumes_with_a_binary_replaced_in_place(new_cluster, tmp_path):
    cluster, binary_path = new_cluster, new_cluster.directory / "waybill"
    cluster.directory.mkdir()
    shutil.copy2(get_previous_binary(), binary_path)
    cluster.bring_up("--shards", 1, "--secure", "--binary", binary_path)
    binary_path.unlink()
    shutil.copy2(BINARY_PATH, binary_path)
    arguments = ("local", "upgrade", "--binary", binary_path, "--dir", cluster.directory)
    with start_waybill(tmp_path / "upgrade", *arguments) as command:
        wait_until(lambda: "Restarting node-0" in command.read_stderr(), "the restart of node-0")
    assert "coordinator" not in run_rolling_restart(cluster, binary_path).stderr
    assert list_outdated_processes(cluster) == set()


def test_rolling_restart_stops_nothing_that_a_quorum_needs(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    # The directory stops managing node-2, which is then down as a remote node would be.
    cluster.run_command("local", "stop", "node-2")
    layout_path = cluster.directory / "cluster.json"
    layout = json.loads(layout_path.read_text())
    layout["processes"] = [entry for entry in layout["processes"] if entry["name"] != "node-2"]
    layout_path.write_text(json.dumps(layout))
    nodes = cluster.list_processes("node")
    arguments = ("local", "upgrade", "--binary", BINARY_PATH, "--timeout", 3)
    # On a slow machine, an attempt may time out at an earlier process.
    wait_until(
        lambda: (
            "not safe to stop node-0"
            in cluster.run_command(*arguments, expected_exit_code=1).stderr
        ),
        "a halt before node-0",
    )
    assert cluster.list_processes("node") == nodes


def test_rolling_restart_refuses_another_program(shared_cluster):
    pids = shared_cluster.get_pids()
    for path, message in [("/bin/false", "not a working waybill"), ("/missing", "not an exec")]:
        arguments = ("local", "upgrade", "--binary", path)
        assert message in shared_cluster.run_command(*arguments, expected_exit_code=1).stderr
    assert shared_cluster.get_pids() == pids


def test_stopping_appender_hands_over_to_a_standby_that_has_just_started(cluster):
    [name] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    standby_name, other_name = cluster.list_processes("coordinator").keys() - {name}
    # Without nodes, no other request causes a takeover.
    cluster.run_command("local", "stop", standby_name, other_name, *cluster.list_processes("node"))
    log_offset = len(cluster.read_log(standby_name))

    def wait_for_message(message):
        wait_until(lambda: message in cluster.read_log(standby_name)[log_offset:], message)

    cluster.start_processes(standby_name)
    wait_for_message("registered as a coordinator")
    cluster.run_command("local", "stop", name)
    wait_for_message("started to append")
