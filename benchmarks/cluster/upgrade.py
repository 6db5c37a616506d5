#!/usr/bin/env python3
"""Upgrades from the previous release, rolls back, upgrades again and finalizes, under load.

Each phase is a load run of its own, so that its latencies compare with the steady phase's.
Retention is on throughout, and each later phase also runs a backup, a replica move and a split.
--duration must cover a rolling restart of the whole cluster.
"""

import argparse
import shutil
from collections.abc import Callable
from functools import partial

from harness.commands import BINARY_PATH
from harness.operations import wait_for_operation
from harness.releases import get_previous_binary
from harness.upgrades import (
    finalize_upgrade,
    restart_processes,
    run_rolling_restart,
    submit_maintenance,
)
from phase_runner import PhaseRunner
from scenario import create_parser, open_scenario

STEADY_SECONDS = 20


def run_scenario() -> None:
    parser = create_parser(__doc__, duration_seconds=60, preload_seconds=5)
    parser.add_argument(
        "--maintenance",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="the backup, the move and the split",
    )
    parser.add_argument(
        "--rollback",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="without it, one phase upgrades all processes and finalizes",
    )
    parser.add_argument("--batch-size", type=int, help="passed to `local upgrade`")
    arguments = parser.parse_args()
    flags = ["--batch-size", arguments.batch_size] if arguments.batch_size else []
    old_binary = get_previous_binary()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster("--spare-nodes=1", "--binary", old_binary)
        cluster, backup_directory = scenario.cluster, scenario.directory / "backup"
        cluster.run_command("retention", "set", "50y", "--yes")
        runner = PhaseRunner(scenario)
        runner.run_phase("steady", duration_seconds=STEADY_SECONDS)

        def run_with_maintenance(action: Callable[[], object]) -> None:
            operation_ids = submit_maintenance(cluster, backup_directory)
            action()
            for operation_id in operation_ids:
                wait_for_operation(cluster, operation_id)
            shutil.rmtree(backup_directory)

        def upgrade_and_finalize() -> None:
            run_rolling_restart(cluster, BINARY_PATH, *flags)
            finalize_upgrade(cluster)

        some_names = ["coordinator-0", "node-0", "node-1"]
        phases: dict[str, Callable[[], object]] = {
            "upgrade some": partial(restart_processes, cluster, BINARY_PATH, *some_names),
            "roll some back": partial(restart_processes, cluster, old_binary, *some_names),
            "upgrade all": partial(run_rolling_restart, cluster, BINARY_PATH, *flags),
            "roll all back": partial(run_rolling_restart, cluster, old_binary, *flags),
            "upgrade again": partial(run_rolling_restart, cluster, BINARY_PATH, *flags),
            "finalize": partial(finalize_upgrade, cluster),
        }
        if not arguments.rollback:
            phases = {"upgrade": upgrade_and_finalize}
        for name, action in phases.items():
            runner.run_phase(
                name, partial(run_with_maintenance, action) if arguments.maintenance else action
            )
        runner.print_table()


if __name__ == "__main__":
    run_scenario()
