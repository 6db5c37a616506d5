"""Runs backups and restores during the random faults."""

import contextlib
import random

from harness.backups import export_lines, find_copier, list_stored_parts
from harness.commands import run_waybill
from harness.disk_faults import flip_bit
from harness.operations import (
    get_operation,
    limit_transfers,
    run_operation,
    set_settings,
    submit_operation,
    wait_for_operation,
)
from harness.random_faults import FaultInjector
from harness.scenarios import save_incompressible_events
from harness.waiting import wait_until

DAMAGE_MESSAGE = "a successful backup is damaged"


def assert_backup_is_intact(directory, *names):
    result = run_waybill("backup", "verify", directory, *names, expected_exit_code=None)
    assert result.returncode == 0, f"{DAMAGE_MESSAGE}: {result.stdout}"


def run_backup_with_paused_copier(cluster, directory):
    """Pause a node that has a staged part until the backup has ended, and return the operation."""

    def find_copier_or_end():
        if name := find_copier(cluster, directory):
            pause.enter_context(cluster.pause_processes(name))
        return name or get_operation(cluster, operation_id)["state"] != "running"

    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            wait_until(find_copier_or_end, "a staged part")
        operation = wait_for_operation(cluster, operation_id)
    wait_until(lambda: not find_copier(cluster, directory), "the end of the superseded task")
    return operation


class BackupFaultInjector(FaultInjector):
    """Starts a backup or a restore before each series of faults, and checks it afterwards.

    It also damages the files of earlier backups, and pauses copiers. Each successful backup is
    restored into target.
    """

    def __init__(self, load, seed, snapshot_directory, target):
        super().__init__(load, seed, snapshot_directory)
        self.target = target
        self.directory = self.cluster.directory.parent / "backups"
        # The number of files must not affect the sequence of faults.
        self.backup_rng = random.Random(seed)
        self.operation_id = None
        self.earlier_lines = set()

    def prepare_backup(self):
        self.earlier_lines = export_lines(self.cluster)
        paths = sorted(list_stored_parts(self.directory).values())
        for path in self.backup_rng.sample(paths, len(paths) // 2):
            flip_bit(path, self.backup_rng.randrange(path.stat().st_size))
            self.fault_counts["backup", "damaged_file"] += 1

    def check_backup(self, operation):
        backup = operation["backup"]
        assert_backup_is_intact(self.directory, backup["name"])
        restore = run_operation(self.target, "restore", self.directory, backup["name"])["restore"]
        lines = export_lines(self.target)
        assert self.earlier_lines <= lines <= export_lines(self.cluster)
        assert backup["events"] == restore["inserted"] + restore["duplicates"] == len(lines)
        self.fault_counts["backup", "checked"] += 1

    def run_round(self):
        if self.operation_id is None:
            kind = self.backup_rng.choice(["backup", "backup", "restore"])
            self.load.add_note(kind)
            if kind == "backup":
                self.prepare_backup()
            set_settings(self.cluster, max_transfer_rate="64KiB/s")
            self.operation_id = submit_operation(self.cluster, kind, self.directory)
        super().run_round()

    def recover_completely(self):
        if self.operation_id is None:
            super().recover_completely()
            return
        operation_id, self.operation_id = self.operation_id, None
        arguments = ("settings", "set", "max_transfer_rate", "400MiB/s")
        wait_until(
            lambda: self.cluster.run_command(*arguments, expected_exit_code=None).returncode == 0,
            "a change of the settings",
        )
        super().recover_completely()
        operation = wait_for_operation(self.cluster, operation_id)
        if "backup" in operation:
            self.check_backup(operation)

    def inject_faults(self, duration_seconds):
        save_incompressible_events(self.load)
        self.prepare_backup()
        operation = run_backup_with_paused_copier(self.cluster, self.directory)
        self.recover_completely()
        self.check_backup(operation)
        super().inject_faults(duration_seconds)
