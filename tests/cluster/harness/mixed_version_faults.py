"""Random faults in a cluster whose processes move between an old and the current binary."""

import contextlib

from harness.commands import BINARY_PATH
from harness.random_faults import OperationFaultInjector

BINARY_CHANGE_PROBABILITY = 0.3


class MixedVersionFaultInjector(OperationFaultInjector):
    """Upgrades and rollbacks are among the faults. Every process must start as old_binary."""

    def __init__(self, load, seed, snapshot_directory, old_binary):
        super().__init__(load, seed, snapshot_directory)
        self.old_binary = old_binary
        self.upgraded_names = set()

    @contextlib.contextmanager
    def change_binary(self, name, binary_path):
        if self.rng.random() < 0.5:
            self.cluster.kill_processes(name)
        else:
            self.cluster.run_command("local", "stop", name)
        yield
        self.cluster.run_command(
            "local", "start", name, "--binary", binary_path, group_id=self.network.marks[name]
        )

    def inject_upgrade(self, name):
        self.upgraded_names.add(name)
        return self.change_binary(name, BINARY_PATH)

    def inject_rollback(self, name):
        self.upgraded_names.remove(name)
        return self.change_binary(name, self.old_binary)

    def choose_fault(self, name):
        if self.rng.random() >= BINARY_CHANGE_PROBABILITY:
            return super().choose_fault(name)
        return self.inject_rollback if name in self.upgraded_names else self.inject_upgrade

    def upgrade_processes(self, names):
        for name in sorted(set(names) - self.upgraded_names):
            with self.inject_upgrade(name):
                self.load.add_note(f"upgrade {name}")
        self.recover_completely()
