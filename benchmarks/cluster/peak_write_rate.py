#!/usr/bin/env python3
"""Finds the highest sustained write rate, beside the standard lookups.

Each rate runs on a new cluster, until one is not sustained: a request fails, a p99 passes one
second, or the acknowledged rate falls 2% short. A million events take about 300 MB of disk.
"""

from scenario import Result, create_parser, open_scenario

MAX_P99_MS = 1000
MIN_ACKNOWLEDGED_SHARE = 0.98


def is_sustained(result: Result) -> bool:
    return bool(
        result["successful"]
        and max(result[kind]["p99_ms"] for kind in ("writes", "lookups")) <= MAX_P99_MS
        and result["events_per_second"]
        >= MIN_ACKNOWLEDGED_SHARE * result["offered_events_per_second"]
    )


def run_scenario() -> None:
    parser = create_parser(__doc__, duration_seconds=20, preload_seconds=0)
    parser.add_argument(
        "--rates",
        type=int,
        nargs="+",
        default=[1_800_000, 2_200_000, 2_600_000, 3_000_000],
        help="offered events/s, ascending",
    )
    arguments = parser.parse_args()
    peak_rate = None
    for rate in arguments.rates:
        with open_scenario(arguments) as scenario:
            scenario.start_cluster()
            result = scenario.run_load(events_per_second=rate)
            cpu_seconds = 1e6 * result["cores"]["total"] / result["events_per_second"]
            scenario.report_result(
                f"{rate} events/s offered",
                result,
                sustained=is_sustained(result),
                cpu_seconds_per_million_events=round(cpu_seconds, 2),
            )
        if not is_sustained(result):
            break
        peak_rate = rate
    print(f"highest sustained rate: {peak_rate or 'none of those offered'}")


if __name__ == "__main__":
    run_scenario()
