"""The events, backups and stopped clusters in tests/golden, which earlier releases have written."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.api import retry_request
from harness.cluster import Cluster, reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_tool
from harness.network import enter_network_namespace

GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden"
INPUT_LINES = (GOLDEN_DIRECTORY / "events.ndjson").read_bytes().splitlines()
# The etcd data and the log of a golden cluster contain its ports.
BASE_PORT = 7400
MAX_TRANSFER_RATE = "7MiB/s"  # A setting of each golden cluster.
# From version 4 on, a golden cluster has erased this event, and has an index on this field.
ERASED_LINE = b'{"shipment_id": "erased", "event_time": "2026-01-01T00:00:00Z"}'
INDEXED_FIELD = "carrier"


def send_input(cluster: Cluster, lines: list[bytes] = INPUT_LINES) -> tuple[int, int]:
    """Return the counts of inserted and of duplicate events."""
    result = retry_request(lambda: cluster.get_api().post_body(b"\n".join(lines))).parse_json()
    return result["inserted"], result["duplicates"]


def assert_holds_golden_events(cluster: Cluster) -> None:
    # The order of equal times in an export depends on the cluster version.
    expected_lines = (GOLDEN_DIRECTORY / "1/export.ndjson").read_text().split("\n")
    lines = cluster.run_command("export", "--consistency=strong").stdout.split("\n")
    assert sorted(lines) == sorted(expected_lines)
    assert send_input(cluster) == (0, len(INPUT_LINES))


def copy_golden_backup(version: int, output_directory: Path) -> Path:
    return Path(shutil.copytree(GOLDEN_DIRECTORY / f"{version}/backup", output_directory))


def get_archive_path(version: int) -> Path:
    return GOLDEN_DIRECTORY / f"{version}/cluster.tar.zst"


@contextlib.contextmanager
def reserve_golden_ports(directory: Path) -> Iterator[Cluster]:
    """Like reserve_cluster, but at BASE_PORT of a private network namespace."""
    with enter_network_namespace(), reserve_cluster(directory) as cluster:
        cluster.base_port = BASE_PORT
        yield cluster


@contextlib.contextmanager
def extract_golden_cluster(version: int, directory: Path) -> Iterator[Cluster]:
    """Yield the stopped cluster that write_golden_cluster.py has made with that release."""
    with reserve_golden_ports(directory) as cluster:
        directory.mkdir()
        run_tool(
            "tar", "--extract", "--no-same-owner", "-f", get_archive_path(version), "-C", directory
        )
        yield cluster
