"""The etcd members of a local cluster, through their directories, logs and JSON API."""

import base64
import concurrent.futures
import http.client
import json
import os
import shutil
from pathlib import Path
from typing import Any

from harness import disk_faults
from harness.api import Api
from harness.cluster import Cluster
from harness.waiting import wait_until

VOTER_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 2
MAX_CONCURRENT_PUTS = 32


def encode_bytes(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def send_request(url: str, path: str, **fields: object) -> Any:
    """Return the response of the member with the client URL url, or None after an error."""
    connection = Api(url).open_connection(REQUEST_TIMEOUT_SECONDS)
    try:
        connection.request("POST", f"/v3/{path}", json.dumps(fields))
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def call_method(url: str, path: str, **fields: object) -> Any:
    """Repeat send_request until it returns a response."""
    return wait_until(lambda: send_request(url, path, **fields), f"{path} at {url}")


class EtcdMembers:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def list_names(self) -> list[str]:
        return list(self.cluster.list_processes("etcd"))

    def get_url(self, name: str) -> str:
        return str(self.cluster.list_processes()[name]["http_url"])

    def call_method(self, name: str, path: str, **fields: object) -> Any:
        return call_method(self.get_url(name), path, **fields)

    def put_key(self, name: str, key: str, value: str = "value", repeat_count: int = 1) -> None:
        """Each repetition is a log entry."""
        url, fields = self.get_url(name), {"key": encode_bytes(key), "value": encode_bytes(value)}
        with concurrent.futures.ThreadPoolExecutor(MAX_CONCURRENT_PUTS) as executor:
            list(executor.map(lambda _: call_method(url, "kv/put", **fields), range(repeat_count)))

    def has_key(self, name: str, key: str) -> bool:
        return "kvs" in self.call_method(name, "kv/range", key=encode_bytes(key))

    def get_status(self, name: str) -> Any:
        return self.call_method(name, "maintenance/status")

    def get_member_id(self, name: str) -> str:
        return str(self.get_status(name)["header"]["member_id"])

    def list_members(self, name: str) -> dict[str, Any]:
        """Return the membership that the member has applied, by name."""
        members = self.call_method(name, "cluster/member/list")["members"]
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
            path = "maintenance/transfer-leadership"
            send_request(self.get_url(leader_name), path, targetID=self.get_member_id(name))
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
