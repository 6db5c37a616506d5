#!/usr/bin/env python3
"""Loads three coordinators and three etcd members with simulated nodes (build/coordinator_load).

Prints a row for every ten seconds. The defaults are the design limit, and need 16 GB of memory.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.commands import BINARY_PATH, REPOSITORY_ROOT
from harness.ports import reserve_ports
from harness.units import MIB
from resource_usage import read_cpu_seconds, read_peak_rss_mib

DRIVER_PATH = REPOSITORY_ROOT / "build/coordinator_load"
HOST_INDEXES = range(3)
COORDINATOR_NAMES = [f"coordinator-{index}" for index in HOST_INDEXES]
MEMBER_NAMES = [f"etcd-{index}" for index in HOST_INDEXES]
RESTART_DELAY_SECONDS = 10


class CoordinatorHosts:
    def __init__(self, directory: Path, base_port: int, network_thread_count: int) -> None:
        self.network_thread_count = network_thread_count
        self.directory = directory
        self.rpc_addresses, self.client_addresses, self.peer_addresses = (
            [f"127.0.0.1:{base_port + offset + index}" for index in HOST_INDEXES]
            for offset in (0, 3, 6)
        )
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, *arguments: object) -> None:
        with self.get_log_path(name).open("w") as log_file:
            command_line = list(map(str, [BINARY_PATH, *arguments]))
            self.processes[name] = subprocess.Popen(command_line, stderr=log_file)

    def start_member(self, index: int) -> None:
        self.start_process(
            MEMBER_NAMES[index],
            *("etcd", "--name", COORDINATOR_NAMES[index]),
            *("--data-dir", self.directory / MEMBER_NAMES[index]),
            *("--listen", self.client_addresses[index]),
            *("--peer-listen", self.peer_addresses[index]),
            *("--members", ",".join(self.peer_addresses)),
        )

    def start_coordinator(self, name: str) -> None:
        index = COORDINATOR_NAMES.index(name)
        endpoints = self.client_addresses[index:] + self.client_addresses[:index]
        self.start_process(
            name,
            *("coordinator", "--name", name, "--rack", f"rack-{index}"),
            *("--listen", self.rpc_addresses[index], "--etcd", ",".join(endpoints)),
            *(
                ("--network-threads", self.network_thread_count)
                if self.network_thread_count
                else ()
            ),
        )

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"

    def find_appender(self) -> str:
        """Return the coordinator whose last run began last. Each log line starts with its time."""
        return max(
            (line, name)
            for name in COORDINATOR_NAMES
            for line in self.get_log_path(name).read_text().splitlines()
            if "started to append" in line
        )[1]

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def get_database_mib(self) -> float:
        paths = self.directory.glob("etcd-*/member/snap/db")
        return max(path.stat().st_size for path in paths) / MIB


@contextlib.contextmanager
def run_hosts(parent_directory: Path, network_thread_count: int) -> Iterator[CoordinatorHosts]:
    with (
        tempfile.TemporaryDirectory(prefix="waybill-coordinators-", dir=parent_directory) as path,
        reserve_ports() as base_port,
    ):
        hosts = CoordinatorHosts(Path(path), base_port, network_thread_count)
        try:
            for index in HOST_INDEXES:
                hosts.start_member(index)
                hosts.start_coordinator(COORDINATOR_NAMES[index])
            yield hosts
        finally:
            for name in list(hosts.processes):
                hosts.kill_process(name)


class WindowReporter:
    def __init__(self, hosts: CoordinatorHosts) -> None:
        self.hosts = hosts
        self.cpu_seconds_by_pid: dict[int, float] = {}
        self.sample_time = 0.0
        self.sample_cores()

    def find_server_pid(self, name: str) -> int:
        """`waybill etcd` runs etcd as its child process."""
        pid = self.hosts.processes[name].pid
        if name not in MEMBER_NAMES:
            return pid
        [child_pid] = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return int(child_pid)

    def sample_cores(self) -> dict[str, float]:
        elapsed_seconds = time.monotonic() - self.sample_time
        self.sample_time += elapsed_seconds
        cores = {}
        for name in self.hosts.processes:
            pid = self.find_server_pid(name)
            cpu_seconds = read_cpu_seconds(pid)
            previous_seconds = self.cpu_seconds_by_pid.get(pid, 0)
            cores[name] = (cpu_seconds - previous_seconds) / elapsed_seconds
            self.cpu_seconds_by_pid[pid] = cpu_seconds
        return cores

    def print_window(self, second: int, window: dict[str, Any]) -> None:
        columns = [f"{second:4} s"]
        for kind in ("inserts", "merges", "token_syncs"):
            if window[kind]["per_second"]:
                template = "{} {per_second}/s {p50_ms:.1f} {p99_ms:.1f} {max_ms:.0f}"
                columns.append(template.format(kind, **window[kind]))
        cores = self.sample_cores()
        for role, all_names in (("coordinators", COORDINATOR_NAMES), ("etcd", MEMBER_NAMES)):
            names = [name for name in all_names if name in cores]
            rss_mib = max(read_peak_rss_mib(self.find_server_pid(name)) for name in names)
            core_counts = "+".join(f"{cores[name]:.2f}" for name in names)
            columns.append(f"{role} {core_counts} cores {rss_mib:.0f} MiB")
        columns.append(f"database {self.hosts.get_database_mib():.0f} MiB")
        print(" | ".join(columns), flush=True)


class AppenderFault:
    """Kills or pauses the appender, starts it again later, and reports the time of its restore."""

    def __init__(self, hosts: CoordinatorHosts, start_second: int, signal_number: int) -> None:
        self.hosts = hosts
        self.start_second = start_second
        self.signal_number = signal_number
        self.target_name = ""
        self.is_restoring = False

    def advance_to_second(self, second: int) -> None:
        restore_seconds = second - self.start_second - RESTART_DELAY_SECONDS
        if second == self.start_second:
            self.target_name = self.hosts.find_appender()
            print(f"sending {signal.Signals(self.signal_number).name} to {self.target_name}")
            self.hosts.processes[self.target_name].send_signal(self.signal_number)
        elif restore_seconds == 0 and self.target_name:
            self.hosts.kill_process(self.target_name)
            self.hosts.start_coordinator(self.target_name)
            self.is_restoring = True
        elif self.is_restoring and "restored" in self.read_target_log():
            print(f"{self.target_name} restored its state within {restore_seconds} s")
            self.is_restoring = False

    def read_target_log(self) -> str:
        return self.hosts.get_log_path(self.target_name).read_text()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--shards", type=int, default=480, help="each has three simulated nodes")
    add_flag("--entries", type=int, default=20_834, help="preloaded into each shard")
    add_flag("--commits", type=float, default=100, help="inserts a second for each shard")
    add_flag("--token-syncs", type=float, default=0, help="a second for each shard")
    add_flag("--network-threads", type=int, default=4, help="of each coordinator")
    add_flag("--duration", type=int, default=180, help="seconds of timed load")
    add_flag("--kill", type=int, default=0, help="second at which the appender is killed")
    add_flag("--pause", type=int, default=0, help="second at which the appender is paused")
    add_flag("--rack-restart", type=int, default=0, help="second at which a rack registers again")
    add_flag("--temp-dir", type=Path, default=tempfile.gettempdir(), help="parent of the data")
    return parser.parse_args()


def run_scenario() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    flags = [
        f"--{name.replace('_', '-')}={getattr(arguments, name)}"
        for name in ("shards", "entries", "commits", "token_syncs", "duration", "rack_restart")
    ]
    with run_hosts(arguments.temp_dir, arguments.network_threads) as hosts:
        command_line = [str(DRIVER_PATH), *flags, "--coordinators", *hosts.rpc_addresses]
        faults = [
            AppenderFault(hosts, arguments.kill, signal.SIGKILL),
            AppenderFault(hosts, arguments.pause, signal.SIGSTOP),
        ]
        start_time = time.monotonic()
        with subprocess.Popen(command_line, stdout=subprocess.PIPE, text=True) as driver:
            try:
                for line in map(json.loads, driver.stdout or ()):
                    if line["second"] == 1:
                        print(f"preloaded in {time.monotonic() - start_time:.0f} s")
                        print("latencies are p50, p99 and maximum, in ms; RSS is the peak so far")
                        reporter = WindowReporter(hosts)
                    if "window" in line:
                        reporter.print_window(line["second"], line["window"])
                    for fault in faults:
                        fault.advance_to_second(line["second"])
                driver.wait()
            finally:
                driver.kill()
        if driver.returncode != 0 or any(fault.is_restoring for fault in faults):
            sys.exit(f"the driver exited with code {driver.returncode}, or a restore did not end")


if __name__ == "__main__":
    run_scenario()
