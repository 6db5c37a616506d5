#!/usr/bin/env python3
"""Measures latency, CPU and memory under a steady load without faults."""

from scenario import create_parser, open_scenario


def run_scenario() -> None:
    arguments = create_parser(__doc__, shard_count=48).parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        scenario.report_result("steady load", scenario.run_load())


if __name__ == "__main__":
    run_scenario()
