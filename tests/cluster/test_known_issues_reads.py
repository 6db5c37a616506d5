"""Known bugs of reads."""

import concurrent.futures

import pytest

from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.memory import read_memory_mib
from harness.releases import get_release_binary


@pytest.mark.xfail(
    reason="a cursor from before cluster version 3 names no cluster",
    strict=False,
    raises=AssertionError,
)
def test_restored_cluster_refuses_or_continues_an_old_cursor(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--binary", get_release_binary(2))
    api = new_cluster.get_api()
    events = [make_event("A", status=f"step-{index}") for index in range(4)]
    for event in events:
        api.save_events([event])
    cursor = api.get_timeline("A", limit=2)["next_cursor"]
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        target.run_command("restore", tmp_path / "backups", "--wait")
        response = target.get_api().get_response("/v1/shipments/A/events", cursor=cursor)
        assert response.status_code == 400 or response.parse_json()["events"] == events[2:]


@pytest.mark.xfail(
    reason="copies of large pages are outside the budgets", strict=False, raises=AssertionError
)
def test_large_pages_stay_within_the_stated_memory(new_cluster):
    max_memory_mib = 130 + 40  # The process, and the budget for responses.
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    api.save_events([make_event("A", index, text="x" * 50_000) for index in range(100)])
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        path = "/v1/shipments/A/events"
        list(executor.map(lambda _: api.send_request("GET", path).status_code, range(192)))
    assert read_memory_mib(new_cluster.get_pids()["node-0"], "VmHWM") <= max_memory_mib
