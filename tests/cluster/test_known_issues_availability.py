"""Open bugs in availability and in the status. The README's known issues describe each."""

import pytest

from harness.browser import start_browser
from harness.commands import BINARY_PATH, run_waybill_json
from harness.events import make_batch
from harness.operations import (
    run_operation,
)
from harness.upgrades import restart_processes, start_release_1_cluster
from harness.waiting import wait_until

pytestmark = pytest.mark.xfail(reason="a known issue", strict=False, raises=AssertionError)

TIMEOUT_SECONDS = 5


def test_node_without_coordinators_serves_or_is_not_ready_after_a_split(
    isolated_cluster_with_spares,
):
    cluster = isolated_cluster_with_spares
    api, coordinator_names = cluster.get_api("node-6"), list(cluster.list_processes("coordinator"))
    with cluster.network.partition_two_way(["node-6"], coordinator_names):
        run_operation(cluster, "shard", "split", 1)
        wait_until(
            lambda: not api.is_ready() or api.post_events(make_batch(50)).status_code == 200,
            "a saved batch or a failed readiness check",
            TIMEOUT_SECONDS,
        )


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


def test_page_does_not_show_a_deleted_backup(cluster, tmp_path):
    directory = tmp_path / "backups"
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    run_waybill_json("backup", "delete", directory, name)
    with start_browser() as browser:
        browser.open_page(cluster.get_api().url)
        browser.wait_for_text("#panels", "Last backup")
        assert f"in {directory}" not in browser.get_text("#panels")
