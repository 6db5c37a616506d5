"""Random faults beside a fault that lasts, and stops that `safe-to-stop` approves under faults."""

import contextlib
import time

from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.commands import run_tool
from harness.failing_io import FailingIo
from harness.health import get_problems
from harness.history import Read
from harness.network import start_isolated_cluster
from harness.power_loss import mount_file_system
from harness.random_faults import FaultInjector
from harness.waiting import wait_until

DISK_BYTES = 2 << 30
# Longer than the timeouts of the heartbeats, on which the report of a cut link depends.
DETECTION_SECONDS = 5


@contextlib.contextmanager
def start_cluster_with_own_disk(directory, shard_count, node_name, *up_flags):
    """Yield an IsolatedCluster in which node_name has a file system of its own."""
    with (
        mount_file_system(directory / node_name / "data", DISK_BYTES),
        start_isolated_cluster(directory, shard_count, *up_flags) as cluster,
    ):
        yield cluster


class LastingFaultInjector(FaultInjector):
    """The lasting faults strike faulty_name, which needs its own disk, and gets no other fault."""

    def __init__(self, load, seed, faulty_name):
        super().__init__(load, seed, load.cluster.directory / "snapshots")
        self.snapshot_directory.mkdir()
        self.faulty_name = faulty_name
        self.failing_io = FailingIo(load.cluster.directory / "failing_io_rule")
        self.lasting_faults = [
            self.inject_hung_writes,
            self.inject_hung_reads,
            self.inject_read_errors,
            self.inject_isolation,
        ]

    @contextlib.contextmanager
    def inject_hung_writes(self, name):
        data_directory = self.cluster.get_data_directory(name)
        run_tool("fsfreeze", "--freeze", data_directory)
        try:
            self.wait_for_failed_disk()
            yield
        finally:
            run_tool("fsfreeze", "--unfreeze", data_directory)

    def inject_hung_reads(self, name):
        return self.inject_read_fault(name, self.failing_io.start_hanging, "read")

    def inject_read_errors(self, name):
        return self.inject_read_fault(name, self.failing_io.start_failures, "read", "EIO")

    @contextlib.contextmanager
    def inject_read_fault(self, name, start_fault, *rule):
        self.cluster.run_command("local", "stop", name)
        options = {"group_id": self.network.marks[name], "environment": self.failing_io.environment}
        self.cluster.run_command("local", "start", name, **options)
        self.cluster.wait_until_healthy()
        start_fault(*rule, f"*/{name}/data/*")
        try:
            self.wait_for_failed_disk()
            yield
        finally:
            self.failing_io.stop_failures()

    def inject_isolation(self, name):
        """The node still reaches the other shards. Otherwise it would refuse reads as a gateway."""
        peer_names = [*self.find_group(name) - {name}, *self.list_names("coordinator")]
        return self.network.partition_two_way([name], peer_names)

    def wait_for_failed_disk(self):
        wait_until(lambda: "disk_failed" in get_problems(self.cluster), "a failed disk")

    def start_fault(self, inject_fault, name):
        self.load.add_note(f"{inject_fault.__name__.removeprefix('inject_')} {name}")
        self.affected_names.add(name)
        return inject_fault(name)

    def choose_targets(self):
        return [name for name in super().choose_targets() if name != self.faulty_name]

    def read_from_faulty_node(self):
        """Ask it for writes that a bounded read has to return, and return whether it answered."""
        load = self.load
        events = load.make_events_of_every_shard()
        load.save_events(events, self.rng.choice(self.list_healthy_nodes()))
        time.sleep(BOUNDED_STALENESS_SECONDS)
        reads = [Read("timeline", shipment_ids=[event.shipment_id]) for event in events]
        for read in reads:
            load.client.run_read(read, lambda: self.faulty_name)
        return all(read.is_complete for read in reads)

    def list_healthy_nodes(self):
        return [name for name in self.list_names("node") if name != self.faulty_name]

    def check_healthy_nodes_serve(self):
        """A restarted node has to find the writer of each shard."""
        with self.inject_termination(self.rng.choice(self.list_healthy_nodes())):
            pass
        self.load.expect_writes_through(self.list_healthy_nodes())

    def inject_faults(self, duration_seconds):
        """Inject each lasting fault at least once."""
        self.save_paused_snapshots(self.roles)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for inject_fault in self.rng.sample(self.lasting_faults, len(self.lasting_faults)):
                self.damaged_names.add(self.faulty_name)
                with self.start_fault(inject_fault, self.faulty_name):
                    self.read_from_faulty_node()
                    self.check_healthy_nodes_serve()
                    self.run_round()
                self.recover_completely()


class ApprovedStopInjector(LastingFaultInjector):
    """Injects one fault at a time, and then stops every candidate that `safe-to-stop` approves."""

    def __init__(self, load, seed, faulty_name):
        super().__init__(load, seed, faulty_name)
        processes = self.cluster.list_processes()
        self.racks = {name: entry["rack"] for name, entry in processes.items()}
        self.approval_count = 0

    def choose_candidates(self, name):
        """Return (arguments, process names) pairs, with the peers that can replace name."""
        other_names = sorted(self.roles.keys() - {name})
        names = sorted({*self.find_group(name), *self.rng.sample(other_names, 4)} - {name})
        candidates = [([candidate], {candidate}) for candidate in names]
        rack = self.rng.choice(sorted(set(self.racks.values()) - {self.racks[name]}))
        rack_names = {candidate for candidate in self.roles if self.racks[candidate] == rack}
        candidates.append((["--rack", rack], rack_names))
        self.rng.shuffle(candidates)
        return candidates

    def stop_approved_processes(self, candidates, stack):
        stopped_names = set()
        for arguments, names in candidates:
            command = ("node", "safe-to-stop", *arguments)
            result = self.cluster.run_command(*command, expected_exit_code=None)
            self.load.add_note(f"  {arguments}: {(result.stdout + result.stderr).strip()}")
            if result.returncode != 0 or not (new_names := sorted(names - stopped_names)):
                continue
            self.approval_count += 1
            stopped_names |= names
            self.cluster.run_command("local", "stop", *new_names)
            stack.callback(self.cluster.start_processes, *new_names)
        self.load.wait_for_service()
        self.load.export_events()  # The checker requires every acknowledged event in it.

    def choose_target_and_fault(self):
        if self.rng.random() < 0.3:
            return self.faulty_name, self.rng.choice(self.lasting_faults)
        name = self.rng.choice(sorted(self.roles.keys() - {self.faulty_name}))
        inject_fault = self.choose_fault(name)
        # A member may serve from a corrupt directory for a while, and nothing can tell.
        if self.roles[name] == "etcd" and inject_fault == self.inject_corruption:
            inject_fault = self.inject_wipe
        return name, inject_fault

    def run_round(self):
        name, inject_fault = self.choose_target_and_fault()
        candidates = self.choose_candidates(name)
        with contextlib.ExitStack() as stops, contextlib.ExitStack() as fault:
            fault.enter_context(self.start_fault(inject_fault, name))
            time.sleep(DETECTION_SECONDS)
            if self.rng.random() < 0.4:
                self.load.add_note("  the fault ends, and the process has to catch up")
                fault.close()
            self.stop_approved_processes(candidates, stops)
        self.recover_completely()

    def inject_faults(self, duration_seconds):
        self.save_paused_snapshots(self.roles)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self.run_round()
        # A check that refuses everything must not pass.
        wait_until(lambda: self.approval_count or self.run_round(), "an approved stop")
