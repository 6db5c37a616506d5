"""Makes a release store tests/golden/events.ndjson, and keeps its files in tests/golden/VERSION.

/usr/bin/python3 tests/cluster/write_golden_files.py VERSION
"""

import base64
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.cluster import reserve_cluster
from harness.commands import run_tool
from harness.golden import GOLDEN_DIRECTORY, INPUT_LINES, send_input
from harness.operations import run_operation
from harness.releases import get_release_binary
from harness.waiting import wait_until

BLOCK_BYTES = 4096
APPEND_ID_BYTES = 16
LAST_RECORD_COUNT = 12  # Enough for the replay from the checkpoint.


def read_etcd_values(cluster, prefix):
    """Return the values of the keys with the prefix, in key order."""
    endpoint = cluster.list_processes()["etcd-0"]["http_url"]
    output = run_tool("etcdctl", "--endpoints", endpoint, "get", "--prefix", prefix, "-w", "json")
    return [base64.b64decode(entry["value"]) for entry in json.loads(output).get("kvs", [])]


def write_values(directory, values):
    directory.mkdir()
    for index, value in enumerate(values):
        data = value[4:]
        if len(data) < int.from_bytes(value[:4], "little"):
            data = subprocess.check_output(["zstd", "--decompress"], input=data)
        (directory / f"{index:02}").write_bytes(data)


def store_events(cluster, output_directory):
    """Leave merged parts, an insert part in a segment, and a quarantine entry."""
    send_input(cluster, INPUT_LINES[0::3])
    send_input(cluster, INPUT_LINES[1::3])
    wait_until(lambda: all(part["level"] for part in cluster.list_parts(0)), "an insert merge")
    send_input(cluster, INPUT_LINES[2::3])
    (cluster.get_data_directory("node-0") / "parts/stray").write_text("stray")
    cluster.run_command("verify", expected_exit_code=None)
    export = cluster.get_api().get_response("/v1/export", consistency="strong")
    (output_directory / "export.ndjson").write_bytes(export.body)


def copy_log(cluster, output_directory):
    api = cluster.get_api()

    def has_checkpoint():
        api.get_timeline("none")  # A strong read appends a record.
        return read_etcd_values(cluster, "waybill/v1/page/")

    wait_until(has_checkpoint, "a checkpoint", timeout_seconds=600, poll_interval_seconds=0)
    api.get_timeline("none")
    cluster.kill_processes(*cluster.list_processes("coordinator"))
    write_values(output_directory / "pages", read_etcd_values(cluster, "waybill/v1/page/"))
    records = read_etcd_values(cluster, "waybill/v1/record/")[-LAST_RECORD_COUNT:]
    write_values(output_directory / "records", [record[APPEND_ID_BYTES:] for record in records])


def copy_data_directory(cluster, output_directory):
    cluster.run_command("local", "stop", "node-0")
    shutil.copytree(cluster.get_data_directory("node-0"), output_directory / "data")
    for path in output_directory.glob("data/segments/*"):  # Cut off the preallocated blocks.
        os.truncate(
            path, math.ceil(len(path.read_bytes().rstrip(b"\0")) / BLOCK_BYTES) * BLOCK_BYTES
        )


def write_golden_files(version):
    output_directory = GOLDEN_DIRECTORY / str(version)
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as path, reserve_cluster(Path(path, "cluster")) as cluster:
        cluster.bring_up("--shards", 1, "--binary", get_release_binary(version))
        store_events(cluster, output_directory)
        run_operation(cluster, "backup", Path(path, "backup"))
        shutil.copytree(Path(path, "backup"), output_directory / "backup")
        copy_log(cluster, output_directory)
        copy_data_directory(cluster, output_directory)


if __name__ == "__main__":
    write_golden_files(int(sys.argv[1]))
