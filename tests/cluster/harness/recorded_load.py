"""Concurrent writers and readers whose history is checked at the end of a scenario."""

import collections
import concurrent.futures
import contextlib
import random
import shutil
import threading
import time
from pathlib import Path

from harness.checker import find_violations, summarize_violations
from harness.disk_faults import compute_digest, read_quarantine_digests
from harness.history import (
    History,
    QuarantineSnapshot,
    QuorumOutage,
    Read,
    ReplicaSnapshot,
    ServiceInterval,
)
from harness.recording_client import RecordingClient
from harness.waiting import TIMEOUT_SECONDS, wait_until
from harness.workload import END_TIME, FIRST_TIME, Workload, hash_shipment_id

WRITER_COUNT = 4
READER_COUNT = 4
WRITE_INTERVAL_SECONDS = 0.06
READ_INTERVAL_SECONDS = 0.04
MAX_WRITE_ATTEMPTS = 3
MAX_CANCELLATION_DELAY_SECONDS = 0.01
MAX_REQUESTS_PER_NODE = 2  # So that a paused node does not block every client.


class RecordedLoad:
    def __init__(self, cluster, seed, executor):
        self.cluster = cluster
        self.executor = executor
        self.history = History()
        self.client = RecordingClient(self.history, urls_by_node={})
        self.refresh_topology()
        self.workload = Workload(self.client.intern_event)
        self.rng = random.Random(seed)  # For the test's thread.
        self.tokens = []
        self.write_resume_time = 0
        self.stop_event = threading.Event()
        self.futures = []

    def refresh_topology(self):
        """Adopt the current shards and nodes. A test may then restrict node_names."""
        self.nodes = {
            name: node
            for name, node in self.cluster.list_processes("node").items()
            if name not in self.cluster.forgotten_node_names
        }
        self.client.urls_by_node |= {name: node["http_url"] for name, node in self.nodes.items()}
        self.node_names = list(self.nodes)  # The nodes that get requests.
        self.shards = self.cluster.get_status()["shards"]

    def start_clients(self, run_client, client_count):
        for _ in range(client_count):
            self.futures.append(self.executor.submit(run_client, random.Random(self.rng.random())))

    def start_writers(self):
        self.start_clients(self.run_writer, WRITER_COUNT)
        self.wait_for_service()

    def delay_writers(self, delay_seconds):
        self.write_resume_time = time.monotonic() + delay_seconds

    def stop_clients(self):
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def choose_node(self, rng, excluded_name=None):
        names = [name for name in self.node_names if name != excluded_name] or self.node_names
        open_counts = collections.Counter(list(self.client.open_requests.values()))
        idle_names = [name for name in names if open_counts[name] < MAX_REQUESTS_PER_NODE]
        return rng.choice(idle_names or names)

    def post_events(self, node_name, events, **options):
        """Make one recorded attempt to save events, and return its Write."""
        write = self.client.post_events(node_name, events, **options)
        if token := write.exchange.body.get("token"):
            self.tokens.append(token)
        return write

    def run_writer(self, rng):
        while not self.stop_event.wait(rng.uniform(0, 2 * WRITE_INTERVAL_SECONDS)):
            if time.monotonic() < self.write_resume_time:
                continue
            node_name = self.choose_node(rng)
            if rng.random() < 0.02:
                events = self.workload.make_new_events(rng, 5, late_fraction=0)
                self.post_events(node_name, events, is_valid=False)
                continue
            events = self.workload.make_batch(rng)
            if rng.random() < 0.05:
                delay_seconds = rng.uniform(0.001, MAX_CANCELLATION_DELAY_SECONDS)
                self.post_events(node_name, events, timeout_seconds=delay_seconds)
            # Some batches are never retried, so that a retry cannot hide a loss or a dirty read.
            for _ in range(rng.choice([1, MAX_WRITE_ATTEMPTS, MAX_WRITE_ATTEMPTS])):
                write = self.post_events(node_name, events)
                if write.exchange.status_code == 200 or self.stop_event.wait(0.02):
                    break
                if rng.random() < 0.7:
                    acknowledged_events = set(write.list_acknowledged_events())
                    events = [
                        event for event in events if event not in acknowledged_events
                    ] or events
                node_name = self.choose_node(rng, excluded_name=node_name)

    def run_reader(self, rng):
        while not self.stop_event.wait(rng.uniform(0, 2 * READ_INTERVAL_SECONDS)):
            read = self.workload.make_read(rng, self.tokens)
            self.client.run_read(read, lambda: self.choose_node(rng))

    def add_note(self, text):
        """Record and print a step of the scenario, with the clocks of the history and the logs."""
        self.history.notes.append((time.monotonic(), text))
        print(f"{time.monotonic():.3f} {time.strftime('%H:%M:%S')} {text}", flush=True)

    def find_shard_index(self, shipment_id):
        shard_key = hash_shipment_id(shipment_id)
        return next(
            index
            for index, shard in enumerate(self.shards)
            if int(shard["hash_range"]["first"], 16)
            <= shard_key
            <= int(shard["hash_range"]["last"], 16)
        )

    def make_events(self, event_count, shard_index=None, offset_seconds=None, **fields):
        """Return new events, of one shard if shard_index is given."""
        events = []
        while len(events) < event_count:
            shipment_id = self.workload.choose_shipment_id(self.rng)
            if shard_index in (None, self.find_shard_index(shipment_id)):
                events.append(
                    self.workload.make_event(self.rng, offset_seconds, shipment_id, **fields)
                )
        return events

    def make_events_of_every_shard(self):
        return [self.make_events(1, index)[0] for index in range(len(self.shards))]

    def save_events(self, events, node_name=None):
        """Send events until a 200, and return that Write."""

        def send_attempt():
            write = self.post_events(node_name or self.choose_node(self.rng), events)
            return write if write.exchange.status_code == 200 else None

        return wait_until(send_attempt, f"a 200 for {len(events)} events via {node_name}")

    def run_read(self, read, node_name=None):
        """Make one recorded attempt, and return read with its results."""
        return self.client.run_read(
            read, lambda: node_name or self.choose_node(self.rng), TIMEOUT_SECONDS
        )

    def export_events(self, node_name=None):
        """Return a complete, strong export of the recorded load's time range, as a Read."""

        def send_attempt():
            read = Read("export", "strong", from_time=FIRST_TIME, to_time=END_TIME)
            return read if self.run_read(read, node_name).is_complete else None

        return wait_until(send_attempt, f"a complete export via {node_name}")

    def list_served_shards(self, start_time, write_index, read_index):
        """Return the shards that acknowledged a write and answered a read sent after start_time."""
        written_shards = {
            self.find_shard_index(event.shipment_id)
            for write in self.history.writes[write_index:]
            if write.exchange.start_time > start_time and write.exchange.body.get("inserted")
            for event in write.list_acknowledged_events()
        }
        read_shards = {
            self.find_shard_index(shipment_id)
            for read in self.history.reads[read_index:]
            if read.start_time > start_time and read.is_complete and read.consistency != "stale"
            for shipment_id in read.shipment_ids
        }
        return written_shards & read_shards

    def wait_for_service(self, shard_indexes=None, timeout_seconds=TIMEOUT_SECONDS):
        """Wait until each shard (by default, all) has served a new write and a new read."""
        expected_shards = set(range(len(self.shards)) if shard_indexes is None else shard_indexes)
        position = (time.monotonic(), len(self.history.writes), len(self.history.reads))

        def has_served():
            for future in self.futures:
                if future.done():
                    future.result()
            return expected_shards <= self.list_served_shards(*position)

        wait_until(has_served, f"writes and reads on shards {expected_shards}", timeout_seconds)
        self.record_quarantine()

    def expect_writes_through(self, node_names):
        """Write to every shard through each node, until a 200 or the timeout."""
        for name in node_names:
            events, start_time = self.make_events_of_every_shard(), time.monotonic()
            while time.monotonic() < start_time + TIMEOUT_SECONDS:
                if self.post_events(name, events).exchange.status_code == 200:
                    break
                time.sleep(WRITE_INTERVAL_SECONDS)
            interval = ServiceInterval(name, events, start_time, time.monotonic())
            self.history.service_intervals.append(interval)

    @contextlib.contextmanager
    def expect_quorum_outage(self, shard_indexes):
        """Forbid these shards to acknowledge a write that is sent and answered in the block."""
        start_time = time.monotonic()
        yield
        end_time = time.monotonic()
        shipment_ids = {
            shipment_id
            for shipment_id in {event.shipment_id for event in list(self.client.interned_events)}
            if self.find_shard_index(shipment_id) in shard_indexes
        }
        self.history.quorum_outages.append(QuorumOutage(shipment_ids, start_time, end_time))

    def record_quarantine(self, *baseline_node_names):
        """Snapshot each quarantine. Name the nodes whose entries the test itself has removed."""
        for name, node in self.nodes.items():
            digests = read_quarantine_digests(Path(node["data_dir"]))
            self.history.quarantine_snapshots.append(
                QuarantineSnapshot(name, time.monotonic(), digests, name in baseline_node_names)
            )

    def digest_part_files(self, shard_index, node_name):
        """Wait until the node holds each part of its manifest, and digest those that are files."""

        def try_digest():
            parts = self.cluster.list_parts(shard_index, node_name)
            if any(part["missing"] for part in parts):
                return None
            paths = {part["id"]: Path(part["path"]) for part in parts if part["path"]}
            with contextlib.suppress(FileNotFoundError):  # A merge has replaced the part.
                return [{part_id: compute_digest(path) for part_id, path in paths.items()}]

        [digests] = wait_until(try_digest, f"every part of the manifest on {node_name}")
        return digests

    def save_diagnostics(self):
        """Keep the history and the logs beside the cluster directory, which will be deleted."""
        output_directory = self.cluster.directory.parent
        self.history.save_to_file(output_directory / "history.ndjson")
        for name, process in self.cluster.list_processes().items():
            with contextlib.suppress(OSError):
                shutil.copy(process["log_file"], output_directory / f"{name}.log")
        print(f"the history and the logs are in {output_directory}")

    def record_final_state(self, has_other_events):
        """Read everything through each node, which prefers its own replica."""
        self.cluster.wait_until_healthy()
        self.cluster.run_command("verify")
        for name in self.nodes:
            self.export_events(name)

        def record_stable_state():
            # A write whose client has gone may still commit, so the manifests must not change.
            shards = self.cluster.get_status()["shards"]
            self.history.final_read = self.export_events()
            status = self.cluster.get_status()
            row_counts = [shard["row_count"] for shard in status["shards"]]
            is_stable = row_counts == [shard["row_count"] for shard in shards]
            return status if is_stable and status["healthy"] else None

        shards = wait_until(record_stable_state, "healthy replicas and stable manifests")["shards"]
        self.history.reads = [
            read for read in self.history.reads if read is not self.history.final_read
        ]
        self.history.replica_snapshots = [
            ReplicaSnapshot(index, replica["node"], self.digest_part_files(index, replica["node"]))
            for index, shard in enumerate(shards)
            for replica in shard["replicas"]
        ]
        if not has_other_events:
            self.history.manifest_row_count = sum(shard["row_count"] for shard in shards)
        self.record_quarantine()

    def summarize_history(self):
        history = self.history
        write_counts = collections.Counter(write.exchange.status_code for write in history.writes)
        read_counts = collections.Counter(read.exchanges[-1].status_code for read in history.reads)
        return (
            f"{len(history.final_read.events)} stored events; by status code, "
            f"writes {dict(write_counts)}, reads {dict(read_counts)}"
        )


@contextlib.contextmanager
def record_load(cluster, seed=0, has_other_events=False, should_start_writers=True):
    """Yield a running RecordedLoad. At the end of the block, every process must be running.

    On exit, the cluster must serve every shard and become healthy, and the history must have no
    violation. Pass has_other_events=True if another source writes events too, dated after 2025.
    With should_start_writers=False, the block must call start_writers.
    """
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as executor:
        load = RecordedLoad(cluster, seed, executor)
        try:
            try:
                load.start_clients(load.run_reader, READER_COUNT)
                if should_start_writers:
                    load.start_writers()
                yield load
                load.wait_for_service()
            finally:
                load.stop_clients()
            load.record_final_state(has_other_events)
            load.add_note(load.summarize_history())
            if violations := find_violations(load.history):
                raise AssertionError(summarize_violations(violations))
        except Exception:
            load.save_diagnostics()
            raise
