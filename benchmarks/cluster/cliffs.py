#!/usr/bin/env python3
"""Runs extreme loads, each on a new cluster, and prints one table.

A case has a main load and, beside it, the standard load, which shows what other clients suffer.
Rates are for four shards. CPU and memory cover both loads.
"""

import argparse
import dataclasses
import json

from scenario import Result, create_parser, format_table_row, open_scenario, print_table


@dataclasses.dataclass(frozen=True)
class Case:
    events_per_second: int
    bench_flags: str = ""
    lookups_per_second: int = 0


CASES = {
    "reference": Case(400_000),
    "batch-1": Case(100_000, "--batch-size=1 --clients=2000"),
    "batch-100000": Case(400_000, "--batch-size=100000"),
    "connections": Case(1000, "--lookup-connections=15000", lookups_per_second=10_000),
    "wide-events": Case(40_000, "--extra-fields=200"),
    "hot-shard": Case(1_000_000, "--shard=1 --clients=150 --batch-size=10000 --timeout=60"),
    "overload": Case(4_000_000, "--clients=2000 --timeout=60"),
}

COLUMN_NAMES = (
    "case",
    "events/s",
    "ack p99",
    "refusals",
    "refusal p99",
    "longest refusal",
    "standard ack p99",
    "standard lookup p99",
    "standard retries",
    "cores",
    "node RSS",
)


def format_row(name: str, main: Result, standard: Result) -> str:
    writes = main["writes"]
    cells = (
        name,
        f"{main['events_per_second']:.0f}",
        f"{writes['p99_ms']:.0f} ms",
        writes["refusals"],
        f"{writes['refusal_p99_ms']:.0f} ms",
        f"{writes['longest_refusal_ms']:.0f} ms",
        f"{standard['writes']['p99_ms']:.0f} ms",
        f"{standard['lookups']['p99_ms']:.1f} ms",
        standard["writes"]["retries"] + standard["lookups"]["retries"],
        f"{main['cores']['total']:.1f}",
        f"{main['peak_rss_mib']['node']} MiB",
    )
    return format_table_row(cells)


def run_case(arguments: argparse.Namespace, name: str) -> str:
    """Return the case's row of the table."""
    case = CASES[name]
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        standard_arguments = [
            *scenario.build_bench_arguments(excluded_nodes=()),
            f"--duration={arguments.duration}",
        ]
        with scenario.start_bench("standard", *standard_arguments) as bench:
            main = scenario.run_load(
                bench_flags=case.bench_flags.split(),
                events_per_second=case.events_per_second,
                lookups_per_second=case.lookups_per_second,
            )
            standard = scenario.read_result(bench)
        print(json.dumps({"scenario": name, "main": main, "standard": standard}), flush=True)
    return format_row(name, main, standard)


def run_scenario() -> None:
    parser = create_parser(__doc__, duration_seconds=10, preload_seconds=0)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="to run")
    arguments = parser.parse_args()
    rows = [run_case(arguments, name) for name in arguments.cases]
    print_table(COLUMN_NAMES, rows)


if __name__ == "__main__":
    run_scenario()
