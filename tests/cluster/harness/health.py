"""Reads the problems of a cluster, and runs its servers with other flags."""

import contextlib
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BackgroundCommand, start_waybill
from harness.waiting import wait_until


def get_problems(cluster: Cluster) -> dict[str, Any]:
    """Omit the notices about slow machines, which a loaded test machine can cause at any time."""
    problems = cluster.get_status()["problems"]
    return {row["kind"]: row for row in problems if not row["kind"].endswith("_slow")}


def wait_for_problems(cluster: Cluster, *expected_kinds: str) -> dict[str, Any]:
    """Wait until the cluster has exactly these problems, and return them by kind."""

    def find_problems() -> dict[str, Any]:
        problems = get_problems(cluster)
        return problems if problems.keys() == set(expected_kinds) else {}

    return wait_until(find_problems, f"the problems {expected_kinds}")


def get_stop_refusal(cluster: Cluster, *arguments: str) -> str:
    return str(cluster.run_command("node", "safe-to-stop", *arguments, expected_exit_code=1).stderr)


def wait_until_safe_to_stop(cluster: Cluster, *arguments: str) -> None:
    command = ("node", "safe-to-stop", *arguments)
    wait_until(
        lambda: cluster.run_json_command(*command, expected_exit_code=None)["safe"], str(command)
    )


def read_arguments(cluster: Cluster, name: str) -> list[str]:
    """Return the command line of a running process, without the binary."""
    return Path(f"/proc/{cluster.get_pids()[name]}/cmdline").read_text().split("\0")[1:-1]


def start_with_flags(
    output_prefix: Path, arguments: list[str], **flags: object
) -> contextlib.AbstractContextManager[BackgroundCommand]:
    """Start a server with the result of read_arguments, in which flags are added or replaced."""
    values = {"--" + name.replace("_", "-"): value for name, value in flags.items()}
    replaced_flags = {*values, "--log-file"}
    kept_arguments = [item for item in arguments if item.split("=")[0] not in replaced_flags]
    return start_waybill(
        output_prefix, *kept_arguments, *(f"{flag}={value}" for flag, value in values.items())
    )
