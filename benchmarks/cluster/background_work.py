#!/usr/bin/env python3
"""Rolls from release 4.0, backs up, restores, indexes, purges and reads the feed, under load.

Each phase is a load run of its own. An action that outlasts its load ends on an idle cluster.
"""

import argparse
import concurrent.futures
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from change_feed import count_changes
from harness.cluster import Cluster
from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.operations import run_operation
from harness.releases import get_release_binary
from scenario import Scenario, Step, create_parser, format_result, open_scenario
from upgrade_roll import roll_cluster

START_SECONDS = 2
CONSUMER_COUNT = 8
SOURCE_SHARD_COUNT = 4


def create_source_backup(arguments: argparse.Namespace, directory: Path) -> None:
    """Back up another cluster, with as many events as the measured one receives in 10 s."""
    overrides = {"shards": SOURCE_SHARD_COUNT, "duration": 2}
    overrides["preload_seconds"] = 10 * arguments.shards // SOURCE_SHARD_COUNT
    with open_scenario(argparse.Namespace(**vars(arguments) | overrides)) as scenario:
        scenario.start_cluster()
        scenario.run_load()
        run_operation(scenario.cluster, "backup", directory)


def read_feed(cluster: Cluster) -> None:
    flag_lists = [[f"--partition={index}/{CONSUMER_COUNT}"] for index in range(CONSUMER_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(CONSUMER_COUNT) as executor:
        list(executor.map(partial(count_changes, cluster), flag_lists))


def run_phase(scenario: Scenario, name: str, action: Callable[[], object]) -> str:
    def time_action() -> float:
        start_time = time.monotonic()
        action()
        return time.monotonic() - start_time

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        futures = []
        step = Step(START_SECONDS, name, lambda: futures.append(executor.submit(time_action)))
        result = scenario.run_load([step])
        action_seconds = round(futures[0].result())
    scenario.arguments.preload_seconds = 0  # Only the first phase preloads.
    scenario.report_result(name, result, action_seconds=action_seconds)
    return f"{format_result(name, result)}; the action took {action_seconds} s"


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=48, duration_seconds=30, preload_seconds=5)
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        cluster, source_directory = scenario.cluster, scenario.directory / "source"
        create_source_backup(arguments, source_directory)
        scenario.start_cluster("--binary", get_release_binary(4))
        events = make_batch(100)
        cluster.get_api().save_events(events)
        erased_ids = {event["shipment_id"] for event in events}
        run_command = partial(cluster.run_command, timeout_seconds=None)
        actions: dict[str, Callable[[], object]] = {
            "roll": partial(roll_cluster, cluster, BINARY_PATH),
            "steady": lambda: None,
            "feed": partial(read_feed, cluster),
            "backup": partial(run_command, "backup", scenario.directory / "backups", "--wait"),
            "restore": partial(run_command, "restore", source_directory, "--wait"),
            "index": partial(run_command, "index", "add", "event_id", "--wait"),
            "purge": partial(run_command, "erase", *erased_ids, "--wait"),
        }
        lines = [run_phase(scenario, name, action) for name, action in actions.items()]
        print("", *lines, sep="\n")


if __name__ == "__main__":
    run_scenario()
