"""A local cluster, controlled through `waybill local`."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from harness.api import Api
from harness.commands import run_waybill, run_waybill_json
from harness.ports import reserve_ports
from harness.waiting import wait_until

LOG_TAIL_LINE_COUNT = 25


class Cluster:
    def __init__(self, directory, base_port):
        self.directory = directory
        self.base_port = base_port

    def run_command(self, *arguments, **options):
        return run_waybill(*arguments, "--dir", self.directory, **options)

    def run_json_command(self, *arguments, **options):
        return run_waybill_json(*arguments, "--dir", self.directory, **options)

    def bring_up(self, *flags, **options):
        return self.run_command("local", "up", "--base-port", self.base_port, *flags, **options)

    def exists(self):
        return (self.directory / "cluster.json").exists()

    def list_processes(self, role=None):
        """Return the entries of `local list` by name."""
        processes = self.run_json_command("local", "list")["processes"]
        return {entry["name"]: entry for entry in processes if role in (None, entry["role"])}

    def get_pids(self):
        """Return the pid of each running process by name."""
        return {name: entry["pid"] for name, entry in self.list_processes().items() if entry["pid"]}

    def get_api(self, node_name="node-0"):
        return Api(self.list_processes()[node_name]["http_url"])

    def get_status(self):
        return self.run_json_command("status")

    def list_replica_nodes(self, shard_index):
        return [replica["node"] for replica in self.get_status()["shards"][shard_index]["replicas"]]

    def get_replica_state(self, node_name):
        [state] = [
            replica["state"]
            for shard in self.get_status()["shards"]
            for replica in shard["replicas"]
            if replica["node"] == node_name
        ]
        return state

    def send_signal(self, signal_number, *names):
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal_number)

    def kill_processes(self, *names):
        self.send_signal(signal.SIGKILL, *names)
        wait_until(lambda: self.get_pids().keys().isdisjoint(names), f"the exit of {names}")

    def start_processes(self, *names):
        self.run_command("local", "start", *names)

    def wait_until_healthy(self):
        # Readiness comes first, because the status may still describe a node's previous run.
        for name, node in self.list_processes("node").items():
            wait_until(Api(node["http_url"]).is_ready, f"the readiness of {name}")
        wait_until(lambda: self.get_status()["healthy"], "a healthy cluster")

    def print_log_tails(self):
        for name, process in self.list_processes().items():
            log_path = Path(process["log_file"])
            if process["role"] != "etcd" and log_path.exists():
                lines = log_path.read_text(errors="replace").splitlines()
                print(f"--- {name}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")


@contextlib.contextmanager
def reserve_cluster(directory):
    """Yield a Cluster that has not been started. Afterwards, stop it and delete its data."""
    with reserve_ports() as base_port:
        cluster = Cluster(directory, base_port)
        try:
            yield cluster
        finally:
            if cluster.exists():
                try:
                    cluster.print_log_tails()  # pytest shows them if the test failed.
                finally:
                    cluster.run_command("local", "down")
            shutil.rmtree(directory, ignore_errors=True)
