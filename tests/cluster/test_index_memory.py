"""The memory of index builds does not grow with the number of indexes."""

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
    pids = [cluster.get_pids()[name] for name in NODE_NAMES]
    initial_mib = {pid: read_memory_mib(pid, "VmHWM") for pid in pids}
    for name in FIELD_NAMES:
        cluster.run_command("index", "add", name)
    for name in FIELD_NAMES:
        cluster.run_command("index", "add", name, "--wait")
    growth_mib = max(read_memory_mib(pid, "VmHWM") - initial_mib[pid] for pid in pids)
    assert growth_mib < MAX_GROWTH_MIB
