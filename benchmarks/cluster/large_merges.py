#!/usr/bin/env python3
"""Measures one shard's latency while large merges run back to back, and again without them.

Each generated day has eight parts, which are merged as soon as the nodes start. The batches are as
small as a shard's share of a standard batch at 48 shards, so that every disk stall meets some.
"""

import os

from harness.cluster import Cluster
from harness.rack_restart import run_generator
from harness.waiting import wait_until
from scenario import Step, create_parser, open_scenario

FAN_IN = 8
BATCH_SIZE = 21
MERGE_TIMEOUT_SECONDS = 600


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=1, duration_seconds=20, preload_seconds=0)
    parser.add_argument("--days", type=int, default=4, help="one merge each")
    parser.add_argument("--part-rows", type=int, default=700_001, help="about 145 bytes each")
    arguments = parser.parse_args()
    if arguments.shards != 1:
        parser.error("--shards must be 1")

    def count_pending_merges(cluster: Cluster) -> int:
        inputs = [part for part in cluster.list_parts(0) if part["rows"] == arguments.part_rows]
        return len(inputs) // FAN_IN

    with open_scenario(arguments) as scenario:
        cluster = scenario.cluster
        # With a higher fan-in, no merge starts while the generated files are being synced.
        scenario.start_cluster(node_settings=f"merge_fan_in = {FAN_IN + 1}\n")
        run_generator(cluster, "--large-days", arguments.days, FAN_IN, arguments.part_rows)
        cluster.run_command("local", "stop", *cluster.list_processes("node"))
        (cluster.directory / "node.toml").unlink()
        os.sync()
        cluster.bring_up()

        pending_counts: list[int] = []
        steps = [
            Step(
                second, "count merges", lambda: pending_counts.append(count_pending_merges(cluster))
            )
            for second in (0, arguments.duration - 1)
        ]
        flags = [f"--batch-size={BATCH_SIZE}"]
        result = scenario.run_load(steps, bench_flags=flags)
        merge_count = pending_counts[0] - pending_counts[1]
        scenario.report_result("large merges", result, merge_count=merge_count)
        wait_until(lambda: count_pending_merges(cluster) == 0, "the merges", MERGE_TIMEOUT_SECONDS)
        scenario.report_result("no large merge", scenario.run_load(bench_flags=flags))


if __name__ == "__main__":
    run_scenario()
