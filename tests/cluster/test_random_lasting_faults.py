"""Lasting faults and approved stops under a recorded load. See also test_random_faults.py."""

import concurrent.futures
import contextlib
import random
import time

import pytest

from harness.commands import BINARY_PATH
from harness.lasting_random_faults import (
    ApprovedStopInjector,
    LastingFaultInjector,
    start_cluster_with_own_disk,
)
from harness.power_loss import find_skip_reason
from harness.recorded_load import record_load
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))

# More than the 8,192 requests that the RPC server of a node runs at once.
SATURATING_COMMIT_COUNT = 9000
MAX_SATURATION_SECONDS = 600
SATURATING_WRITER_COUNT = 4


@contextlib.contextmanager
def start_injector(tmp_path, injector_class, seed, faulty_name, *up_flags, shard_count=2):
    with (
        start_cluster_with_own_disk(
            tmp_path / "cluster", shard_count, faulty_name, *up_flags
        ) as cluster,
        record_load(cluster, seed, has_other_events=shard_count == 1) as load,
    ):
        yield injector_class(load, seed, faulty_name)


@pytest.mark.soak
@pytest.mark.parametrize("injector_class", [LastingFaultInjector, ApprovedStopInjector])
def test_random_faults(tmp_path, injector_class, seed, pytestconfig):
    with start_injector(tmp_path, injector_class, seed, f"node-{seed % 6}") as injector:
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))


def test_isolation_detects_a_staleness_of_60_seconds(tmp_path):
    flags = ("--binary", f"{BINARY_PATH}_long_staleness")
    with (
        pytest.raises(AssertionError, match="stale_bounded_read"),
        start_injector(tmp_path, LastingFaultInjector, 1, "node-1", *flags) as injector,
        injector.inject_isolation("node-1"),
    ):
        wait_until(injector.read_from_faulty_node, "an answer of the replica that is cut off")


def commit_single_events(api, commit_count):
    """Write events that the recorded load does not read, each in a request of its own."""
    tokens = set()
    deadline = time.monotonic() + MAX_SATURATION_SECONDS

    def run_writer():
        while len(tokens) < commit_count and time.monotonic() < deadline:
            event = {"shipment_id": f"S{random.random()}", "event_time": "2026-06-01T00:00:00Z"}
            response = api.post_events([event])
            if response.status_code == 200:
                tokens.add(response.parse_json()["token"])

    with concurrent.futures.ThreadPoolExecutor(SATURATING_WRITER_COUNT) as executor:
        for future in [executor.submit(run_writer) for _ in range(SATURATING_WRITER_COUNT)]:
            future.result()
    return len(tokens)


def test_restarted_node_writes_beside_a_disk_that_has_hung_for_long(tmp_path):
    """A node without a route starts at the first replica, whose requests may have piled up."""
    with start_injector(
        tmp_path, LastingFaultInjector, 1, "node-0", "--spare-nodes=1", shard_count=1
    ) as injector:
        cluster, load = injector.cluster, injector.load
        assert cluster.list_replica_nodes(0) == ["node-0", "node-1", "node-2"]
        load.node_names = injector.list_healthy_nodes()
        with injector.inject_hung_writes("node-0"):
            commit_count = commit_single_events(cluster.get_api("node-2"), SATURATING_COMMIT_COUNT)
            assert commit_count >= SATURATING_COMMIT_COUNT
            with injector.inject_termination("node-3"):
                pass
            load.expect_writes_through(load.node_names)
