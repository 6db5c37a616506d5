"""The memory of index builds does not grow with the number of indexes."""

import functools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.commands import run_waybill
from harness.events import make_batch, make_event
from harness.memory import read_memory_mib
from harness.single_shard import NODE_NAMES, merge_insert_parts

FIELD_NAMES = [f"f{index}" for index in range(8)]
EVENT_COUNT = 10_000
BATCH_SIZE = 500
VALUE_COUNT = 120
# One build buffers about 60 MiB of postings.
MAX_GROWTH_MIB = 200


def make_wide_event(index):
    values = tuple(range(VALUE_COUNT * index, VALUE_COUNT * (index + 1)))
    return make_event(f"S{index}", index / 1000, **dict.fromkeys(FIELD_NAMES, values))


def test_concurrent_index_builds_have_bounded_memory(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    for first_index in range(0, EVENT_COUNT, BATCH_SIZE):
        api.save_events([make_wide_event(first_index + offset) for offset in range(BATCH_SIZE)])
    merge_insert_parts(cluster, lambda: make_batch(1))
    pids = cluster.get_pids()
    node_pids = [pids[name] for name in NODE_NAMES]
    for pid in node_pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # It resets VmHWM to the current size.
    initial_mib = [read_memory_mib(pid, "VmHWM") for pid in node_pids]
    # This node learns of all indexes at once, so its builds overlap.
    with cluster.pause_processes("node-2"), ThreadPoolExecutor(len(FIELD_NAMES)) as executor:
        add_index = functools.partial(run_waybill, "index", "add", "--endpoint", api.url)
        list(executor.map(add_index, FIELD_NAMES))
    for name in FIELD_NAMES:
        cluster.run_command("index", "add", name, "--wait")
    peak_mib = [read_memory_mib(pid, "VmHWM") for pid in node_pids]
    assert cluster.get_pids() == pids
    for initial, peak in zip(initial_mib, peak_mib, strict=True):
        assert 0 < initial < peak < initial + MAX_GROWTH_MIB
    indexes = cluster.run_json_command("index", "list")["indexes"]
    assert [index["indexed_percent"] for index in indexes[1:]] == [100] * len(FIELD_NAMES)
    assert api.count_events(where={FIELD_NAMES[-1]: VALUE_COUNT * (EVENT_COUNT - 1)}) == 1
