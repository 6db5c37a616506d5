"""Many nodes with many parts restart at once. benchmarks/cluster/rack_restart.py times this."""

from pathlib import Path

import pytest

from harness import rack_restart
from harness.cluster import reserve_cluster
from harness.load import run_load

SHARD_COUNT = 4
PART_COUNT = 1500
# Registration, its compare-and-swap retry and the first sync, each tried on every coordinator.
MAX_START_UP_REQUEST_COUNT = 15


def list_part_inodes(cluster):
    """Return the inode of each part file. A part that is fetched again gets a new one."""
    return {
        path: path.stat().st_ino
        for node in cluster.list_processes("node").values()
        for path in Path(node["data_dir"]).glob("parts/*")
    }


@pytest.mark.parametrize(
    ("double_count", "should_restart_coordinators"),
    [(0, False), (0, True), (1, False)],
    ids=["rack", "rack_and_coordinators", "two_replicas_of_a_shard"],
)
def test_restart_under_load(new_cluster, tmp_path, double_count, should_restart_coordinators):
    cluster = new_cluster
    cluster.bring_up("--shards", SHARD_COUNT)
    data = rack_restart.generate_parts(cluster, PART_COUNT)
    generated_files = list_part_inodes(cluster)
    assert len(generated_files) == 3 * SHARD_COUNT * PART_COUNT
    names = rack_restart.select_nodes(cluster, double_count)
    nodes = cluster.list_processes("node")
    assert len({nodes[name]["rack"] for name in names}) == 1 + double_count
    coordinators = list(
        cluster.list_processes("coordinator") if should_restart_coordinators else []
    )
    running_names = [name for name in nodes if name not in names]
    api = cluster.get_api(running_names[0])

    with run_load([nodes[name]["http_url"] for name in running_names], tmp_path) as load:
        cluster.kill_processes(*names)
        refused_events = rack_restart.probe_shards(api, data, double_count)
        if double_count == 0:
            load.wait_for_acknowledgements()
        cluster.kill_processes(*coordinators)
        rack_restart.start_until_ready(cluster, names, coordinators)
        for event in refused_events:
            api.save_events([event])
        load.wait_for_acknowledgements()

    rack_restart.check_data(cluster, data, load.acknowledged_event_count)
    cluster.run_command("local", "stop", *nodes)  # Merges of the load's parts delete files.
    assert generated_files.items() <= list_part_inodes(cluster).items()


def test_coordinator_requests_do_not_depend_on_the_part_count(tmp_path):
    for part_count in (10, 5000):
        with reserve_cluster(tmp_path / f"cluster-{part_count}") as cluster:
            cluster.bring_up("--shards", 2)
            rack_restart.generate_parts(cluster, part_count)
            names = rack_restart.select_nodes(cluster)
            for needs_snapshot in (False, True):
                request_count, heartbeat_count = rack_restart.count_restart_requests(
                    cluster, names, needs_snapshot
                )
                assert 2 <= request_count <= heartbeat_count + MAX_START_UP_REQUEST_COUNT
