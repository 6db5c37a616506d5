"""The etcd members of a local cluster, through their directories, logs and etcdctl."""

import concurrent.futures
import json
import os
import shutil
import subprocess
import uuid
from pathlib import Path
from typing import Any

from harness import disk_faults
from harness.cluster import Cluster
from harness.credentials import get_credentials
from harness.waiting import TIMEOUT_SECONDS, wait_until

VOTER_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 2
MAX_CONCURRENT_PUTS = 8


def send_request(url: str, *arguments: object, input_text: str = "") -> Any:
    """Return what etcdctl prints for the member with the client URL url, or None after an error."""
    flags = [f"--endpoints={url}", "--write-out=json"]
    flags += [f"--{kind}-timeout={REQUEST_TIMEOUT_SECONDS}s" for kind in ("dial", "command")]
    if url.startswith("https://"):
        credentials = get_credentials(url)
        flags += [f"--cacert={credentials.ca_path}"]
        flags += [f"--{kind}={credentials.identity_path}" for kind in ("cert", "key")]
    result = subprocess.run(
        ["etcdctl", *flags, *map(str, arguments)],
        input=input_text,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    return result.stdout if result.returncode == 0 else None


def call_method(url: str, *arguments: object, input_text: str = "") -> Any:
    """Repeat send_request until it succeeds, and return the parsed response."""
    description = f"{arguments} at {url}"
    return json.loads(
        wait_until(lambda: send_request(url, *arguments, input_text=input_text), description)
    )


class EtcdMembers:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def list_names(self) -> list[str]:
        return list(self.cluster.list_processes("etcd"))

    def get_url(self, name: str) -> str:
        return str(self.cluster.list_processes()[name]["http_url"])

    def call_method(self, name: str, *arguments: object) -> Any:
        return call_method(self.get_url(name), *arguments)

    def put_key(self, name: str, key: str, value: str = "value", repeat_count: int = 1) -> None:
        """Each repetition is a log entry."""
        url = self.get_url(name)
        with concurrent.futures.ThreadPoolExecutor(MAX_CONCURRENT_PUTS) as executor:
            list(
                executor.map(
                    lambda _: call_method(url, "put", key, input_text=value), range(repeat_count)
                )
            )

    def append_entries(self, name: str, entry_count: int) -> None:
        """Each run of etcdctl's benchmark puts 10,000 keys, and deletes them again."""
        first_index = self.get_status(name)["raftIndex"]

        def has_appended() -> bool:
            send_request(
                self.get_url(name), "check", "datascale", "--load=s", f"--prefix=/{uuid.uuid4()}/"
            )
            return bool(self.get_status(name)["raftIndex"] >= first_index + entry_count)

        wait_until(has_appended, f"{entry_count} log entries")

    def has_key(self, name: str, key: str) -> bool:
        return "kvs" in self.call_method(name, "get", key)

    def get_status(self, name: str) -> Any:
        return self.call_method(name, "endpoint", "status")[0]["Status"]

    def get_member_id(self, name: str) -> str:
        return f"{self.get_status(name)['header']['member_id']:x}"

    def list_members(self, name: str) -> dict[str, Any]:
        """Return the membership that the member has applied, by name."""
        members = self.call_method(name, "member", "list")["members"]
        return {member.get("name", ""): member for member in members}

    def find_leader(self) -> str:
        """Every member must be running."""

        def get_leader_name() -> str | None:
            for name in self.list_names():
                status = self.get_status(name)
                if status.get("leader") == status["header"]["member_id"]:
                    return name
            return None

        return str(wait_until(get_leader_name, "an etcd leader"))

    def move_leader(self, name: str) -> None:
        def is_leader() -> bool:
            leader_name = self.find_leader()
            send_request(self.get_url(leader_name), "move-leader", self.get_member_id(name))
            return leader_name == name

        wait_until(is_leader, f"the leadership of {name}")

    def wait_for_voters(self) -> None:
        """Wait until every member serves, and lists three voters."""

        def are_all_voters() -> bool:
            return all(
                [member.get("isLearner", False) for member in self.list_members(name).values()]
                == [False] * VOTER_COUNT
                for name in self.list_names()
            )

        wait_until(are_all_voters, f"{VOTER_COUNT} etcd voters")

    def get_directory(self, name: str) -> Path:
        return Path(self.cluster.list_processes()[name]["data_dir"])

    def save_directory(self, name: str) -> Path:
        """Stop the member, copy its directory, restart it, and return the copy."""
        self.cluster.run_command("local", "stop", name)
        directory = self.get_directory(name)
        copy_directory = directory.with_name("old-data")
        shutil.copytree(directory, copy_directory)
        self.cluster.start_processes(name)
        self.wait_for_voters()
        return copy_directory

    def replace_directory(self, name: str, source_directory: Path | None) -> None:
        """Move source_directory in for a stopped member's directory. None leaves it empty."""
        directory = self.get_directory(name)
        shutil.rmtree(directory)
        if source_directory is not None:
            source_directory.rename(directory)

    def is_launcher(self, name: str) -> bool:
        """Return whether the running process has not yet become etcd."""
        return Path(os.readlink(f"/proc/{self.cluster.get_pids()[name]}/exe")).name != "etcd"

    def read_last_run_log(self, name: str) -> str:
        text = Path(self.cluster.list_processes()[name]["log_file"]).read_text(errors="replace")
        return text.rpartition("launching etcd member")[2]

    def wait_for_message(self, name: str, expected_text: str) -> None:
        wait_until(lambda: expected_text in self.read_last_run_log(name), f"{expected_text!r}")


def erase_etcd(cluster):
    members = cluster.list_processes("etcd")
    cluster.kill_processes(*cluster.get_pids().keys() & members)
    for name in members:
        disk_faults.wipe_directory(cluster.get_data_directory(name))
    cluster.start_processes(*members)
