"""A local cluster, controlled through `waybill local`."""

import contextlib
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.api import Api
from harness.commands import run_waybill, run_waybill_json
from harness.credentials import CREDENTIALS_BY_URL, Credentials
from harness.ports import reserve_ports
from harness.waiting import wait_until

LOG_TAIL_LINE_COUNT = 25


class Cluster:
    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.ca_path = directory / "tls/ca.pem"
        self.admin_key_path = directory / "admin.key"
        self.forgotten_node_names: set[str] = set()
        self.has_duplicate_events = False

    def run_command(self, *arguments: object, **options: Any) -> Any:
        return run_waybill(*arguments, "--dir", self.directory, **options)

    def run_json_command(self, *arguments: object, **options: Any) -> Any:
        return run_waybill_json(*arguments, "--dir", self.directory, **options)

    def bring_up(self, *flags: object, **options: Any) -> Any:
        return self.run_command("local", "up", "--base-port", self.base_port, *flags, **options)

    def exists(self) -> bool:
        return (self.directory / "cluster.json").exists()

    def list_processes(self, role: str | None = None) -> dict[str, Any]:
        """Return the entries of `local list` by name."""
        processes = self.run_json_command("local", "list")["processes"]
        for entry in processes:
            if entry["http_url"]:
                CREDENTIALS_BY_URL[entry["http_url"]] = self.get_credentials(entry["role"])
        return {entry["name"]: entry for entry in processes if role in (None, entry["role"])}

    def get_credentials(self, server_role: str) -> Credentials:
        """Return what a client of the nodes or of etcd needs."""
        ca_path = self.ca_path if self.ca_path.exists() else None
        if server_role == "etcd":
            return Credentials(ca_path, self.directory / "tls/hosts/coordinator/identity.pem")
        has_key = self.admin_key_path.exists()
        return Credentials(
            ca_path, api_key=self.admin_key_path.read_text().strip() if has_key else None
        )

    def create_key(self, role: str) -> Any:
        return self.run_json_command("keys", "create", "--role", role)

    def get_pids(self) -> dict[str, int]:
        """Return the pid of each running process by name."""
        return {name: entry["pid"] for name, entry in self.list_processes().items() if entry["pid"]}

    def get_data_directory(self, name: str) -> Path:
        return Path(self.list_processes()[name]["data_dir"])

    def read_log(self, name: str) -> str:
        return Path(self.list_processes()[name]["log_file"]).read_text(errors="replace")

    def get_api(self, node_name: str = "node-0") -> Api:
        return Api(self.list_processes()[node_name]["http_url"])

    def get_status(self) -> Any:
        return self.run_json_command("status")

    def list_parts(self, shard_index: int, node_name: str | None = None) -> list[Any]:
        flags = ["--shard", self.get_status()["shards"][shard_index]["id"]]
        if node_name is not None:
            flags += ["--node", node_name]
        return list(self.run_json_command("parts", *flags)["parts"])

    def list_replica_nodes(self, shard_index: int) -> list[str]:
        return [replica["node"] for replica in self.get_status()["shards"][shard_index]["replicas"]]

    def get_replica_state(self, node_name: str) -> str:
        [state] = [
            replica["state"]
            for shard in self.get_status()["shards"]
            for replica in shard["replicas"]
            if replica["node"] == node_name
        ]
        return state

    def send_signal(self, signal_number: int, *names: str) -> None:
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal_number)

    def kill_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGKILL, *names)
        wait_until(lambda: self.get_pids().keys().isdisjoint(names), f"the exit of {names}")

    @contextlib.contextmanager
    def pause_processes(self, *names: str) -> Iterator[None]:
        """Pause the processes for the block, and then resume those that it has not killed."""
        self.send_signal(signal.SIGSTOP, *names)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT, *self.get_pids().keys() & names)

    def start_processes(self, *names: str) -> None:
        self.run_command("local", "start", *names)

    def wait_until_healthy(self) -> None:
        # Readiness comes first, because the status may still describe a node's previous run.
        for name, node in self.list_processes("node").items():
            if name not in self.forgotten_node_names:
                wait_until(Api(node["http_url"]).is_ready, f"the readiness of {name}")
        wait_until(lambda: self.get_status()["healthy"], "a healthy cluster")

    def has_omitted_duplicates(self) -> bool:
        """Return whether a merge or an export has hidden the second copy of an event."""
        paths = [Path(node["log_file"]) for node in self.list_processes("node").values()]
        return any(path.is_file() and b"were stored twice" in path.read_bytes() for path in paths)

    def print_log_tails(self) -> None:
        for name, process in self.list_processes().items():
            log_path = Path(process["log_file"])
            if process["role"] != "etcd" and log_path.exists():
                lines = log_path.read_text(errors="replace").splitlines()
                print(f"--- {name}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")


@contextlib.contextmanager
def reserve_cluster(directory, cluster_class=Cluster):
    """Yield a Cluster that has not been started. Afterwards, stop it and delete its data."""
    with reserve_ports() as base_port:
        cluster = cluster_class(directory, base_port)
        try:
            yield cluster
            if cluster.exists() and not cluster.has_duplicate_events:
                assert not cluster.has_omitted_duplicates(), "an event was stored twice"
        finally:
            if cluster.exists():
                try:
                    cluster.print_log_tails()  # pytest shows them if the test failed.
                finally:
                    cluster.run_command("local", "down")
            shutil.rmtree(directory, ignore_errors=True)
