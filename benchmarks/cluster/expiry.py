#!/usr/bin/env python3
"""Expires the oldest day of replicas with many parts, and then every earlier day, under load.

It reports how long each `retention set` takes, and how long the nodes then need to delete the
files. It needs waybill_part_generator beside the binary.
"""

import datetime
import time

from harness import disk_faults, rack_restart
from harness.cluster import Cluster
from scenario import Step, create_parser, open_scenario

# The timed load's own merges add a few files.
MAX_REMAINING_FILE_COUNT = 100


def wait_for_deletion(cluster: Cluster) -> None:
    for name in cluster.list_processes("node"):
        directory = cluster.get_data_directory(name)
        while len(disk_faults.list_part_files(directory)) > MAX_REMAINING_FILE_COUNT:
            time.sleep(0.5)


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=2, duration_seconds=100, preload_seconds=0)
    parser.add_argument("--parts", type=int, default=20_000, help="in each replica")
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        data = rack_restart.generate_parts(cluster, arguments.parts)
        oldest_time = min(timeline[0]["event_time"] for timeline in data.timelines[0])
        oldest_day = datetime.datetime.fromisoformat(oldest_time).replace(hour=23, minute=59)
        age = datetime.datetime.now(datetime.UTC) - oldest_day
        duration_minutes = age // datetime.timedelta(minutes=1) - 2

        def set_retention(duration: str) -> None:
            cluster.run_command("retention", "set", duration, "--yes")

        steps = [
            Step(2, "steady", lambda: None),
            Step(10, "expire the oldest day", lambda: set_retention(f"{duration_minutes}min")),
            Step(20, "expire every generated day", lambda: set_retention("1h")),
            Step(0, "wait for the deletion of the files", lambda: wait_for_deletion(cluster)),
        ]
        result = scenario.run_load(steps, bench_flags=["--late-percent=0"])
        scenario.report_result("expiry", result, parts=arguments.parts)


if __name__ == "__main__":
    run_scenario()
