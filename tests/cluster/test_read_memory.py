"""The memory of many large responses at once."""

import concurrent.futures

from harness.events import make_event
from harness.memory import read_memory_mib


def test_large_pages_stay_within_the_stated_memory(new_cluster):
    max_memory_mib = 130 + 40  # The process, and the budget for responses.
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    api.save_events([make_event("A", index, text="x" * 50_000) for index in range(100)])
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        path = "/v1/shipments/A/events"
        codes = set(executor.map(lambda _: api.send_request("GET", path).status_code, range(192)))
    assert 200 in codes and codes <= {200, 429, 503}
    pids = new_cluster.get_pids()
    for name in new_cluster.list_processes("node"):
        assert read_memory_mib(pids[name], "VmHWM") <= max_memory_mib
