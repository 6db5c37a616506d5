"""The counts of a write whose gateway repeats it at another replica."""

import time

from harness.recorded_load import record_load
from harness.scenarios import list_replicas_writer_first

PAUSE_COUNT = 6
PAUSE_SECONDS = 0.4  # Long enough for a gateway to turn to the next replica.


def test_new_events_count_as_inserted_while_writers_pause(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    with record_load(cluster) as load:
        load.history.has_exact_counts = True
        for _ in range(PAUSE_COUNT):
            writer_name = list_replicas_writer_first(cluster, 0)[0]
            with cluster.pause_processes(writer_name):
                time.sleep(PAUSE_SECONDS)
            load.wait_for_service()
