"""A relay fails during a split, and every write still has exact counts."""

import concurrent.futures
import contextlib
import time

import pytest

from harness.commands import run_waybill
from harness.network import start_isolated_cluster
from harness.operations import list_shard_ids
from harness.recorded_load import record_load
from test_relays import configure_long_tick, split_into_eight_shards, wait_for_relay

MAX_START_DELAY_SECONDS = 0.2


@contextlib.contextmanager
def inject_fault(cluster, name, fault):
    peer_names = cluster.list_processes().keys() - {name}
    with contextlib.ExitStack() as stack:
        if fault == "kill":
            cluster.kill_processes(name)
            stack.callback(cluster.start_processes, name)
        elif fault == "pause":
            stack.enter_context(cluster.pause_processes(name))
        elif fault == "partition":
            stack.enter_context(cluster.network.partition_two_way([name], peer_names))
        else:
            stack.enter_context(cluster.network.delay_packets([name], peer_names, 0.1))
        yield


@pytest.mark.soak
def test_relay_fault_during_a_split_costs_no_count(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        configure_long_tick(cluster)
        cluster.run_command("local", "down")
        cluster.bring_up()
        split_into_eight_shards(cluster)
        names = cluster.list_replica_nodes(0)
        with record_load(cluster) as load, concurrent.futures.ThreadPoolExecutor(1) as executor:
            load.history.has_exact_counts = True
            for fault in ("kill", "pause", "partition", "delay"):
                relay_name = wait_for_relay(cluster, names)
                url = cluster.get_api(min(set(names) - {relay_name})).url
                shard_id = load.rng.choice(list_shard_ids(cluster))
                load.add_note(f"{fault} of {relay_name} during the split of shard {shard_id}")
                arguments = "shard", "split", shard_id, "--wait", "--endpoint", url
                split = executor.submit(run_waybill, *arguments)
                time.sleep(load.rng.uniform(0, MAX_START_DELAY_SECONDS))
                with inject_fault(cluster, relay_name, fault):
                    load.wait_for_service()
                split.result()
                cluster.wait_until_healthy()
                load.refresh_topology()
