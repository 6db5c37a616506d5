#!/usr/bin/env python3
"""Runs the recorded load against a running cluster, and checks its history.

Inject faults meanwhile by any means. The load ends after --duration, or on SIGINT or SIGTERM, and
the cluster must then become healthy. The events stay in the cluster. They are dated from 2014 to
2025, and the cluster must hold no other event of those years, so each cluster allows one run.

The result is a line of JSON. The exit code is 1 if the history has a violation.
WAYBILL_BINARY selects a binary other than build/waybill. A secured cluster needs WAYBILL_CA_FILE,
and a key with the role write in WAYBILL_API_KEY.
"""

import argparse
import collections
import concurrent.futures
import json
import os
import signal
import sys
import threading
from pathlib import Path

from harness.checker import find_violations, summarize_violations
from harness.commands import run_waybill_json
from harness.credentials import CREDENTIALS_BY_URL, Credentials
from harness.recorded_load import READER_COUNT, WRITER_COUNT, RecordedLoad
from harness.waiting import wait_until


class RemoteCluster:
    """The subset of Cluster that RecordedLoad's clients use, through the HTTP API alone."""

    forgotten_node_names = frozenset()

    def __init__(self, endpoints):
        self.endpoints = endpoints
        self.credentials = Credentials(
            os.environ.get("WAYBILL_CA_FILE"), api_key=os.environ.get("WAYBILL_API_KEY")
        )

    def get_status(self):
        environment = self.credentials.build_environment()
        return run_waybill_json("status", "--endpoint", self.endpoints, environment=environment)

    def list_processes(self, role):
        assert role == "node", role
        nodes = {node["name"]: node for node in self.get_status()["nodes"] if node["http_url"]}
        CREDENTIALS_BY_URL.update({node["http_url"]: self.credentials for node in nodes.values()})
        return nodes


class RemoteLoad(RecordedLoad):
    def record_quarantine(self):
        """Record nothing, because the data directories are on other machines."""

    def record_final_read(self):
        """Wait until a strong export equals the previous one, and make it the final read."""
        wait_until(lambda: self.cluster.get_status()["healthy"], "a healthy cluster")
        self.history.final_read = self.export_events()

        def is_export_stable():
            # A write whose client has gone may still commit.
            previous_events = set(self.history.final_read.events)
            self.history.final_read = self.export_events()
            return set(self.history.final_read.events) == previous_events

        wait_until(is_export_stable, "two equal exports")
        self.history.reads = [
            read for read in self.history.reads if read is not self.history.final_read
        ]


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--endpoint", required=True, help="URL[,URL] for the status; the load uses every node")
    add_flag("--duration", type=float, default=120, help="seconds of load (%(default)s)")
    add_flag("--writers", type=int, default=WRITER_COUNT, help="client count (%(default)s)")
    add_flag("--readers", type=int, default=READER_COUNT, help="client count (%(default)s)")
    add_flag("--seed", type=int, default=0)
    add_flag("--history", type=Path, help="file that receives the history, as NDJSON")
    return parser.parse_args()


def run_load(load, arguments):
    end_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: end_event.set())
    try:
        load.start_clients(load.run_reader, arguments.readers)
        load.start_clients(load.run_writer, arguments.writers)
        load.wait_for_service()
        print("every shard has served a write and a read", file=sys.stderr, flush=True)
        end_event.wait(arguments.duration)
        load.wait_for_service()
    finally:
        load.stop_clients()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_DFL)


def count_status_codes(exchanges):
    return collections.Counter(str(exchange.status_code or "none") for exchange in exchanges)


def check_history():
    arguments = parse_arguments()
    with concurrent.futures.ThreadPoolExecutor(arguments.writers + arguments.readers) as executor:
        load = RemoteLoad(RemoteCluster(arguments.endpoint), arguments.seed, executor)
        history = load.history
        if event_count := len(load.export_events().events):
            sys.exit(f"the cluster already holds {event_count} events dated from 2014 to 2025")
        try:
            run_load(load, arguments)
            load.record_final_read()
        finally:
            if arguments.history:
                history.save_to_file(arguments.history)
    violations = find_violations(history)
    result = {
        "violations": len(violations),
        "stored_events": len(history.final_read.events),
        "writes_by_status": count_status_codes(write.exchange for write in history.writes),
        "reads_by_status": count_status_codes(read.exchanges[-1] for read in history.reads),
    }
    print(json.dumps(result))
    if violations:
        sys.exit(summarize_violations(violations))


if __name__ == "__main__":
    check_history()
