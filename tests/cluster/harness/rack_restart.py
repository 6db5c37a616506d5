"""Restarts many nodes that hold many parts. The test and the benchmark share it."""

import concurrent.futures
import dataclasses
import json
import shutil
import subprocess
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

from harness.api import Api
from harness.cluster import Cluster
from harness.commands import BINARY_PATH
from harness.events import make_event, sort_events
from harness.waiting import wait_until

GENERATOR_PATH = BINARY_PATH.with_name("waybill_part_generator")
GENERATOR_TIMEOUT_SECONDS = 1800
INDEX_TIMEOUT_SECONDS = 1800
HEARTBEATS_PER_SECOND = 5
# Longer than a reconciliation, and than the delay after which a missing part is reported.
REQUEST_COUNT_WINDOW_SECONDS = 3


@dataclasses.dataclass
class GeneratedData:
    row_count: int
    # For each shard index, the events of one shipment of each generated day.
    timelines: list[list[list[dict[str, Any]]]]

    def add_event(self, shard_index: int) -> dict[str, Any]:
        """Return a new event of the shard. The caller must save it before the next check."""
        timeline = self.timelines[shard_index][0]
        timeline.append(make_event(timeline[0]["shipment_id"], len(timeline)))
        self.row_count += 1
        return timeline[-1]


def generate_parts(cluster: Cluster, part_count: int) -> GeneratedData:
    """Give each replica of a running, empty cluster part_count parts, and restart the nodes."""
    return run_generator(cluster, f"--parts={part_count}")


def run_generator(cluster: Cluster, *flags: object) -> GeneratedData:
    cluster.run_command("local", "stop", *cluster.list_processes("node"))
    output = subprocess.check_output(
        [GENERATOR_PATH, f"--dir={cluster.directory}", *map(str, flags)],
        timeout=GENERATOR_TIMEOUT_SECONDS,
    )
    cluster.bring_up()
    shards = json.loads(output)["shards"]
    return GeneratedData(
        sum(shard["row_count"] for shard in shards), [shard["timelines"] for shard in shards]
    )


def wait_for_index(cluster: Cluster, position: int = 0) -> Any:
    """Return that entry of `index list` once it covers all rows. The first is the directory."""

    def find_built_index() -> Any:
        index = cluster.run_json_command("index", "list")["indexes"][position]
        return index if index["state"] == "ready" and index["indexed_percent"] == 100 else None

    return wait_until(
        find_built_index, "the build of an index", INDEX_TIMEOUT_SECONDS, poll_interval_seconds=1
    )


def list_replicas_by_rack(cluster: Cluster) -> list[list[str]]:
    """Return the names of each shard's nodes, ordered by rack."""
    nodes = cluster.list_processes("node")
    return [
        sorted((replica["node"] for replica in shard["replicas"]), key=lambda n: nodes[n]["rack"])
        for shard in cluster.get_status()["shards"]
    ]


def select_nodes(cluster: Cluster, double_count: int = 0) -> list[str]:
    """Return as many nodes as there are shards, with two of each of the first double_count shards.

    For double_count=0 they are one whole rack.
    """
    shards = list_replicas_by_rack(cluster)
    names = [replicas[1] for replicas in shards[:double_count]]
    return names + [replicas[0] for replicas in shards[: len(shards) - double_count]]


def start_until_ready(
    cluster: Cluster, node_names: Sequence[str], other_names: Collection[str] = ()
) -> float:
    """Start the processes at once, and return the seconds until all of node_names are ready."""
    nodes = cluster.list_processes("node")
    start_time = time.monotonic()
    cluster.start_processes(*other_names, *node_names)
    for name in node_names:
        wait_until(Api(nodes[name]["http_url"]).is_ready, f"the readiness of {name}")
    return time.monotonic() - start_time


def count_restart_requests(
    cluster: Cluster, node_names: Sequence[str], needs_snapshot: bool
) -> tuple[int, int]:
    """Restart nodes of an idle cluster, and count their coordinator requests.

    With needs_snapshot they lose their manifest journals, which has the effect of a long outage.
    Return the highest count of any of them, and the most heartbeats that fit in the elapsed time.
    """
    cluster.kill_processes(*node_names)
    if needs_snapshot:
        nodes = cluster.list_processes("node")
        for name in node_names:
            shutil.rmtree(Path(nodes[name]["data_dir"], "manifests"))
    start_time = time.monotonic()
    start_until_ready(cluster, node_names)
    time.sleep(REQUEST_COUNT_WINDOW_SECONDS)
    other_name = next(name for name in cluster.list_processes("node") if name not in node_names)
    api = cluster.get_api(other_name)

    def get_counts() -> list[int]:
        nodes = api.get_response("/v1/cluster").parse_json()["nodes"]
        counts = [node["coordinator_requests"] for node in nodes if node["name"] in node_names]
        return [] if None in counts else counts

    request_count = max(wait_until(get_counts, "a heartbeat of each restarted node"))
    return request_count, 1 + int((time.monotonic() - start_time) * HEARTBEATS_PER_SECOND)


def probe_shards(api: Api, data: GeneratedData, unavailable_count: int) -> list[dict[str, Any]]:
    """Check that the first unavailable_count shards, and no others, refuse a write, retryably.

    Return the refused events.
    """
    events = [data.add_event(index) for index in range(len(data.timelines))]

    def probe_shard(index: int) -> None:
        if index < unavailable_count:
            api.post_events([events[index]]).parse_error(503)
        else:
            api.save_events([events[index]])

    with concurrent.futures.ThreadPoolExecutor(len(events)) as executor:
        list(executor.map(probe_shard, range(len(events))))
    return events[:unavailable_count]


def check_data(cluster: Cluster, data: GeneratedData, other_row_count: int) -> None:
    """Check that no node has halted, and that each replica returns its rows."""
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert [node for node in status["nodes"] if node["halt_reason"]] == []
    nodes = cluster.list_processes("node")
    for shard, timelines in zip(status["shards"], data.timelines, strict=True):
        for replica in shard["replicas"]:
            api = Api(nodes[replica["node"]]["http_url"])  # A node prefers its own replica.
            for timeline in timelines:
                events = api.get_timeline(timeline[0]["shipment_id"], "bounded")["events"]
                assert sort_events(events) == sort_events(timeline)
    assert cluster.get_api().count_events() == data.row_count + other_row_count
