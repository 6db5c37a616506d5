"""Inspects backup directories, and observes backups and restores."""

import contextlib
from pathlib import Path

from harness.commands import run_waybill_json
from harness.operations import get_operation, submit_operation, wait_for_operation
from harness.waiting import wait_until


def export_lines(cluster):
    lines = cluster.run_command("export", "--consistency=strong").stdout.splitlines()
    assert len(set(lines)) == len(lines)
    return set(lines)


def list_backup_names(directory):
    return [backup["name"] for backup in run_waybill_json("backup", "list", directory)["backups"]]


def list_stored_parts(directory):
    """Return the path of each part file by part id."""
    return {path.stem.split("-", 1)[1]: path for path in directory.glob("parts/*/*.part")}


def get_failure(cluster, *arguments):
    """Return the error of an operation that must start and then fail."""
    return wait_for_operation(cluster, submit_operation(cluster, *arguments), "failed")["error"]


def wait_for_progress(cluster, operation_id):
    initial_bytes = get_operation(cluster, operation_id)["copied_bytes"]

    def has_progressed():
        operation = get_operation(cluster, operation_id)
        assert operation["state"] == "running", operation
        return operation["copied_bytes"] > initial_bytes

    wait_until(has_progressed, "copied bytes")


def find_copier(cluster, directory):
    """Return the name of a node that has a staged part of the backup directory open, or None."""
    for name, process in cluster.list_processes("node").items():
        with contextlib.suppress(OSError):  # The process has ended, or has closed the file.
            for path in Path(f"/proc/{process['pid']}/fd").iterdir():
                if path.readlink().match(f"{directory}/staging/*.partial*"):
                    return name
    return None
