"""The status of an upgraded node while the coordinators run release 1."""

from harness.commands import BINARY_PATH
from harness.upgrades import restart_processes, start_release_1_cluster
from harness.waiting import wait_until


def test_status_is_not_healthy_after_takeovers_of_release_1_coordinators(new_cluster):
    cluster = new_cluster
    start_release_1_cluster(cluster, "--shards=1")
    restart_processes(cluster, BINARY_PATH, "node-0")
    cluster.wait_until_healthy()

    def fetch_status():
        status = cluster.get_api().get_response("/v1/cluster").parse_json()
        return status["coordinator_error"] is None and status

    for _ in range(2):
        coordinators = wait_until(fetch_status, "an appender")["coordinators"]
        cluster.kill_processes(*(entry["name"] for entry in coordinators if entry["active"]))
    assert not wait_until(fetch_status, "a takeover")["healthy"]
