"""Injects a seeded sequence of overlapping faults into an IsolatedCluster.

The seed fixes the choices, but not the timing of the processes. Any number of processes may be
unavailable at once. Data is destroyed on at most one replica of each shard and one etcd member
between two complete recoveries, which is what the cluster promises to survive by itself. At times
all etcd members lose data at once, and `waybill recover` follows.
"""

import collections
import contextlib
import random
import re
import signal
import threading
import time

from harness import disk_faults
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.network import CLIENT_NAME
from harness.operation_client import OPERATION_KINDS, OperationClient
from harness.scenarios import wait_until_verified
from harness.waiting import wait_until

MAX_HOLD_SECONDS = 2.5
ROLES = ("node", "coordinator", "etcd")


class FaultInjector:
    """Each inject_ method is a context manager that undoes its fault, apart from lost data."""

    def __init__(self, load, seed, snapshot_directory):
        self.load = load
        self.cluster = load.cluster
        self.network = load.cluster.network
        self.rng = random.Random(seed)
        self.snapshot_directory = snapshot_directory
        self.roles = {name: entry["role"] for name, entry in self.cluster.list_processes().items()}
        self.shard_groups = [
            frozenset(replica["node"] for replica in shard["replicas"]) for shard in load.shards
        ]
        self.control_groups = [frozenset(self.list_names(role)) for role in ROLES[1:]]
        self.fault_counts = collections.Counter()
        # Since the last complete recovery:
        self.affected_names = set()
        self.damaged_names = set()
        self.corrupt_member_names = set()

    def list_names(self, *roles):
        return sorted(name for name, role in self.roles.items() if role in roles)

    def find_group(self, name):
        return next(group for group in self.shard_groups + self.control_groups if name in group)

    def choose_peers(self, name):
        """Return some or all of the processes that name communicates with."""
        peer_roles = {
            "node": ("node", "coordinator"),
            "coordinator": ROLES,
            "etcd": ("coordinator", "etcd"),
        }[self.roles[name]]
        peer_names = [peer for peer in self.list_names(*peer_roles) if peer != name]
        peer_role = self.rng.choice(peer_roles)
        return self.rng.choice(
            [
                peer_names,
                [peer for peer in peer_names if self.roles[peer] == peer_role],
                self.rng.sample(peer_names, self.rng.randint(1, len(peer_names))),
            ]
        )

    def save_snapshot(self, name):
        """Copy the directory of a process that is not running."""
        data_directory = self.cluster.get_data_directory(name)
        disk_faults.copy_directory(data_directory, self.snapshot_directory / name)

    def restore_snapshot(self, name):
        data_directory = self.cluster.get_data_directory(name)
        disk_faults.copy_directory(self.snapshot_directory / name, data_directory)

    def wipe_directory(self, name):
        disk_faults.wipe_directory(self.cluster.get_data_directory(name))

    @contextlib.contextmanager
    def pause_process(self, name):
        with self.cluster.pause_processes(name):
            wait_until(
                lambda: self.cluster.list_processes()[name]["state"] == "paused",
                f"the pause of {name}",
            )
            yield

    def save_paused_snapshots(self, names):
        for name in names:
            with self.pause_process(name):
                self.save_snapshot(name)

    @contextlib.contextmanager
    def inject_kill(self, name):
        should_save_snapshot = self.rng.random() < 0.3
        self.cluster.kill_processes(name)
        if should_save_snapshot and name not in self.corrupt_member_names:
            self.save_snapshot(name)
        yield
        self.cluster.start_processes(name)

    @contextlib.contextmanager
    def inject_termination(self, name):
        self.cluster.run_command("local", "stop", name)
        yield
        self.cluster.start_processes(name)

    def inject_pause(self, name):
        return self.cluster.pause_processes(name)

    @contextlib.contextmanager
    def inject_intermittent_pause(self, name):
        """Pause for about as long as the failure detectors wait, several times."""
        for _ in range(4):
            self.cluster.send_signal(signal.SIGSTOP, name)
            time.sleep(self.rng.uniform(0.05, 0.4))
            self.cluster.send_signal(signal.SIGCONT, name)
        yield

    def inject_two_way_partition(self, name):
        return self.inject_link_fault(self.network.partition_two_way, name)

    def inject_one_way_partition(self, name):
        return self.inject_link_fault(self.network.partition_one_way, name)

    def inject_blocked_connections(self, name):
        return self.inject_link_fault(self.network.block_connections, name)

    def inject_dropped_replies(self, name):
        return self.inject_link_fault(self.network.drop_replies, name)

    def inject_packet_loss(self, name):
        def lose_packets(sender_names, receiver_names):
            return self.network.lose_packets(sender_names, receiver_names, loss_percent=20)

        return self.inject_link_fault(lose_packets, name)

    @contextlib.contextmanager
    def inject_link_fault(self, inject_fault, name):
        sides = [[name], self.choose_peers(name)]
        if self.roles[name] == "node" and self.rng.random() < 0.2:
            sides[1] = [*sides[1], CLIENT_NAME]
            self.load.add_note(f"  clients are cut off from {name}")
        self.rng.shuffle(sides)
        should_reset = self.rng.random() < 0.5  # Otherwise the dropped data arrives late.
        self.load.add_note(f"  from {sides[0]} to {sides[1]}, should_reset={should_reset}")
        with inject_fault(*sides):
            yield
            if should_reset:
                self.network.reset_connections(name)

    @contextlib.contextmanager
    def inject_connection_resets(self, name):
        for _ in range(5):
            self.network.reset_connections(name)
        yield

    @contextlib.contextmanager
    def replace_directory(self, name, replace):
        self.cluster.kill_processes(name)
        self.load.record_quarantine()
        replace(name)
        self.load.record_quarantine(name)
        yield
        self.cluster.start_processes(name)

    def inject_wipe(self, name):
        return self.replace_directory(name, self.wipe_directory)

    def inject_old_directory(self, name):
        return self.replace_directory(name, self.restore_snapshot)

    def damage_files(self, name, patterns):
        """Flip a bit in, truncate or delete some of the files that match patterns."""
        rng = random.Random(self.rng.random())  # The file count must not affect later choices.
        data_directory = self.cluster.get_data_directory(name)
        paths = sorted(path for pattern in patterns for path in data_directory.glob(pattern))
        for path in rng.sample(paths, min(len(paths), rng.choice([1, 3, 100]))):
            damage = rng.choice(["flip", "truncate", "delete"])
            with contextlib.suppress(FileNotFoundError):  # A running node has removed the file.
                if not (size_bytes := path.stat().st_size):
                    continue
                # Preallocated files have their records at the start.
                offset = rng.randrange(
                    size_bytes if path.suffix == ".part" else min(size_bytes, 2**17)
                )
                self.load.add_note(f"  {damage} {path.relative_to(data_directory)} at {offset}")
                if damage == "flip":
                    disk_faults.flip_bit(path, offset)
                elif damage == "truncate":
                    disk_faults.truncate_file(path, offset)
                else:
                    path.unlink()

    @contextlib.contextmanager
    def inject_corruption(self, name):
        self.cluster.kill_processes(name)
        if self.roles[name] == "etcd":
            self.corrupt_member_names.add(name)
            self.damage_files(name, ["**/member/wal/*.wal", "**/member/snap/*"])
        else:
            self.damage_files(name, ["parts/*", "segments/*", "manifests/*"])
        yield
        self.cluster.start_processes(name)

    @contextlib.contextmanager
    def inject_live_corruption(self, name):
        self.damage_files(name, ["parts/*"])
        yield

    @contextlib.contextmanager
    def inject_live_replacement(self, name):
        """Put the older directory, or an empty subdirectory, under the running node."""
        target = self.rng.choice(["directory", "parts", "segments", "manifests", "staging"])
        self.load.add_note(f"  {target}")
        # Otherwise the node could restart on a half-copied directory, and exit.
        with self.pause_process(name):
            if target == "directory":
                self.load.record_quarantine()
                self.restore_snapshot(name)
                self.load.record_quarantine(name)
            elif (path := self.cluster.get_data_directory(name) / target).exists():
                disk_faults.wipe_directory(path)
        yield

    def choose_fault(self, name):
        faults = [
            self.inject_kill,
            self.inject_kill,
            self.inject_termination,
            self.inject_pause,
            self.inject_intermittent_pause,
            self.inject_two_way_partition,
            self.inject_one_way_partition,
            self.inject_blocked_connections,
            self.inject_dropped_replies,
            self.inject_packet_loss,
            self.inject_connection_resets,
        ]
        # A coordinator has no data on disk, so a kill already erases all of its state.
        data_faults = {
            "node": [
                self.inject_wipe,
                self.inject_old_directory,
                self.inject_corruption,
                self.inject_live_corruption,
                self.inject_live_replacement,
            ],
            "coordinator": [],
            "etcd": [self.inject_wipe, self.inject_old_directory, self.inject_corruption],
        }[self.roles[name]]
        may_lose_data = self.damaged_names & self.find_group(name) <= {name}
        if data_faults and may_lose_data and self.rng.random() < 0.35:
            self.damaged_names.add(name)
            return self.rng.choice(data_faults)
        return self.rng.choice(faults)

    def choose_targets(self):
        if self.rng.random() < 0.2:  # A quorum of one group.
            group = self.rng.choice(self.shard_groups + self.control_groups)
            names = self.rng.sample(sorted(group), self.rng.randint(2, 3))
        else:
            names = self.rng.sample(sorted(self.roles), self.rng.randint(1, 3))
        # A member with a corrupt directory may have exited.
        return [name for name in names if name not in self.corrupt_member_names]

    def has_quorum(self, group):
        return len(group - self.affected_names) >= 2

    def can_commit(self):
        coordinator_names, member_names = self.control_groups
        return coordinator_names - self.affected_names and self.has_quorum(member_names)

    def list_shards_with_quorum(self):
        """Return the shards whose unaffected processes suffice, and can all reach each other."""
        if not self.can_commit():
            return []
        return [index for index, group in enumerate(self.shard_groups) if self.has_quorum(group)]

    def run_round(self):
        with contextlib.ExitStack() as stack:
            for name in self.choose_targets():
                inject_fault = self.choose_fault(name)
                fault_name = inject_fault.__name__.removeprefix("inject_")
                self.load.add_note(f"{fault_name} {name}")
                self.fault_counts[self.roles[name], fault_name] += 1
                self.affected_names.add(name)
                stack.enter_context(inject_fault(name))
            start_time = time.monotonic()
            hold_seconds = self.rng.uniform(0, MAX_HOLD_SECONDS)
            if shard_indexes := self.list_shards_with_quorum():
                self.load.wait_for_service(shard_indexes)
                elapsed_seconds = time.monotonic() - start_time
                self.load.add_note(f"shards {shard_indexes} served after {elapsed_seconds:.2f} s")
            time.sleep(max(0, start_time + hold_seconds - time.monotonic()))
        self.load.add_note("faults ended")
        stopped_names = self.roles.keys() - self.cluster.get_pids().keys()
        assert stopped_names <= self.corrupt_member_names, f"{stopped_names} exited unexpectedly"

    def lose_coordinator_log(self):
        """Erase or roll back every etcd member at once, and run `waybill recover`."""
        member_names = self.list_names("etcd")
        should_erase = self.rng.random() < 0.5
        other_names = self.list_names("node", "coordinator")
        restarted_names = self.rng.sample(other_names, self.rng.randint(0, len(other_names)))
        fault_name = "total_wipe" if should_erase else "total_rollback"
        self.load.add_note(f"{fault_name} of etcd, with a restart of {restarted_names}")
        self.fault_counts["etcd", fault_name] += 1
        if not should_erase:
            self.cluster.kill_processes(*member_names)
            for name in member_names:
                self.save_snapshot(name)
            self.cluster.start_processes(*member_names)
            self.recover_completely()
            time.sleep(self.rng.uniform(1, MAX_HOLD_SECONDS))
        self.cluster.kill_processes(*member_names, *restarted_names)
        node_name = self.rng.choice(self.list_names("node"))
        node_fault = self.rng.choice(["none", "corruption", "live_corruption", "late_return"])
        self.load.add_note(f"{node_fault} of {node_name} around the recovery")
        self.fault_counts["recovery", node_fault] += 1
        for name in member_names:
            if should_erase:
                self.wipe_directory(name)
            else:
                self.restore_snapshot(name)
        self.cluster.start_processes(*member_names, *restarted_names)
        wait_until_etcd_is_healthy(self.cluster)
        time.sleep(self.rng.uniform(0, MAX_HOLD_SECONDS))
        if node_fault == "corruption":
            with self.inject_corruption(node_name):
                pass
        with contextlib.ExitStack() as stack:
            if node_fault == "late_return":
                stack.enter_context(self.inject_kill(node_name))
            elif node_fault == "live_corruption":
                timer = threading.Timer(
                    self.rng.uniform(0, 1), self.damage_files, [node_name, ["parts/*"]]
                )
                timer.start()
                stack.callback(timer.join)
            faulty_name = node_name if node_fault in ("late_return", "corruption") else None
            self.run_recover([] if should_erase else ["--force"], faulty_name)
        self.recover_completely()
        self.save_paused_snapshots(member_names)  # Earlier ones are of another etcd cluster.

    def run_recover(self, flags, faulty_name):
        """Pass --allow-absent only after a refusal that names faulty_name, which may be None."""
        if faulty_name is not None:
            result = self.cluster.run_command("recover", *flags, expected_exit_code=None)
            self.load.add_note(f"  recover exited with {result.returncode}: {result.stderr}")
            if result.returncode == 0:
                return
            assert "pass --allow-absent" in result.stderr, result.stderr
            pattern = f"{faulty_name} (did not answer|was emptied)"
            assert re.search(pattern, result.stderr), result.stderr
            flags = [*flags, "--allow-absent"]
        self.cluster.run_command("recover", *flags)

    def restore_quarantine(self):
        """Insert the rows of every entry, which must add no duplicate or altered event."""
        self.load.add_note("quarantine restore")
        # It fails for an entry without a verifiable row.
        self.cluster.run_command("quarantine", "restore", expected_exit_code=None)

    def recover_completely(self):
        """Wait for full redundancy. The only repair by hand is a new disk for a corrupt member."""
        start_time = time.monotonic()
        for name in self.corrupt_member_names:
            self.cluster.run_command("local", "stop", name)
            self.wipe_directory(name)
            self.cluster.start_processes(name)
        wait_until_etcd_is_healthy(self.cluster)
        self.load.wait_for_service()
        wait_until_verified(self.cluster)
        self.affected_names.clear()
        self.damaged_names.clear()
        self.corrupt_member_names.clear()
        self.load.add_note(f"recovered after {time.monotonic() - start_time:.2f} s")

    def inject_faults(self, duration_seconds):
        self.save_paused_snapshots(self.roles)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            # Later rounds hit processes that are still recovering.
            for _ in range(self.rng.randint(1, 3)):
                self.run_round()
            self.recover_completely()
            if self.rng.random() < 0.1:
                self.lose_coordinator_log()
        self.restore_quarantine()
        self.load.add_note(f"injected {sorted(self.fault_counts.items())}")


class OperationFaultInjector(FaultInjector):
    """Also starts a random operation before each round, and cancels some."""

    def __init__(self, load, seed, snapshot_directory):
        super().__init__(load, seed, snapshot_directory)
        # Its choices depend on timing, so they must not affect the sequence of faults.
        self.client = OperationClient(load, random.Random(seed))
        # Any two nodes may come to share a shard, so only one may lose data at a time.
        self.shard_groups = [frozenset(self.list_names("node"))]

    def list_shards_with_quorum(self):
        """Each shard has an active replica in every rack throughout."""
        affected_racks = {self.client.racks.get(name) for name in self.affected_names} - {None}
        has_quorum = self.can_commit() and len(affected_racks) <= 1
        return list(range(len(self.load.shards))) if has_quorum else []

    def change_operations(self):
        """Submit or cancel an operation. A node that is still down may cause a refusal."""
        client = self.client
        client.select_endpoint(self.affected_names)
        operations = client.get_status()["operations"]
        if operations and client.rng.random() < 0.3:
            client.send_cancellation(client.rng.choice(operations)["id"])
            self.fault_counts["operation", "cancel"] += 1
        elif len(operations) < 2:
            kind = client.rng.choice(OPERATION_KINDS)
            if request := client.make_request(kind):
                response = client.send_request(request)
                assert response.status_code in (200, 400, 404), response.body
                self.fault_counts["operation", kind] += response.status_code == 200

    def run_round(self):
        self.change_operations()
        super().run_round()

    def lose_coordinator_log(self):
        self.change_operations()
        super().lose_coordinator_log()

    def recover_completely(self):
        # First, because `waybill verify` skips seeding replicas.
        self.client.select_endpoint(self.affected_names)
        self.client.wait_for_operations()
        super().recover_completely()
        self.client.restore_layout()
