"""The logs of real servers: their form, their rotation, and a reader that has stopped."""

import contextlib
import json
import os
import socket
import subprocess
from pathlib import Path

from harness.api import Api
from harness.commands import BINARY_PATH
from harness.ports import reserve_ports
from harness.prometheus import sum_samples
from harness.units import MIB
from harness.waiting import TIMEOUT_SECONDS, wait_until

INVALID_FRAME = b"GET / HTTP/1.1\r\n" * 8


def send_invalid_frames(address, connection_count):
    """Make the server log one warning for each connection."""
    host, port = address.split(":")
    for _ in range(connection_count):
        with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
            connection.sendall(INVALID_FRAME)
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(1024):
                    pass


def test_local_logs_are_json_rate_limited_and_rotated(new_cluster):
    cluster = new_cluster
    cluster.directory.mkdir()
    for role in ("node", "coordinator"):
        (cluster.directory / f"{role}.toml").write_text("log_max_mib = 1\n")
    cluster.bring_up("--shards=1")
    processes = cluster.list_processes()

    send_invalid_frames(processes["node-0"]["rpc_address"], 2000)
    text = cluster.get_api().get_response("/metrics").body.decode()
    omitted_count = sum_samples(text, "waybill_log_events_omitted_total", reason="repeated")
    assert omitted_count > 1000
    wait_until(
        lambda: (
            cluster.read_log("node-0").count("closing an RPC connection") == 2000 - omitted_count
        ),
        "a line for each event that was not omitted",
    )
    for name, process in processes.items():
        if process["role"] != "etcd":
            for event in map(json.loads, cluster.read_log(name).splitlines()):
                assert list(event)[:4] == ["time", "level", "process", "message"]
                assert event["process"] == name

    cluster.kill_processes("coordinator-1")  # The others rotate the log of its etcd member.
    for name in ("node-1", "coordinator-0", "etcd-1"):
        path = Path(processes[name]["log_file"])
        first_line = path.read_text().splitlines()[0]
        with path.open("a") as file:
            file.write("filler\n" * (MIB // 6))
        wait_until(lambda path=path: path.stat().st_size < MIB, f"the rotation of {path}")
        assert Path(f"{path}.1").read_text().splitlines()[0] == first_line
    cluster.run_command("local", "stop", "node-1")
    assert "stopping on a signal" in cluster.read_log("node-1")
    assert "\0" not in cluster.read_log("node-1")


def test_node_serves_and_stops_while_its_log_pipe_is_full(tmp_path):
    read_end, write_end = os.pipe()
    with reserve_ports() as port, open(read_end, "rb"), open(write_end, "wb") as pipe:
        os.set_blocking(write_end, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_end, b"\n" * 4096)
        os.set_blocking(write_end, True)
        command_line = [
            *(BINARY_PATH, "node", "--name=alpha", "--rack=a", f"--data-dir={tmp_path}/data"),
            *(f"--listen=127.0.0.1:{port}", f"--http-listen=127.0.0.1:{port + 1}"),
            f"--coordinators=127.0.0.1:{port + 2}",
        ]
        with subprocess.Popen(command_line, stderr=pipe) as process:
            try:
                api = Api(f"http://127.0.0.1:{port + 1}")
                wait_until(lambda: api.check_probe("/healthz"), "the start of the node")
                send_invalid_frames(f"127.0.0.1:{port}", 500)
                assert api.check_probe("/healthz")
                process.terminate()
                assert process.wait(TIMEOUT_SECONDS) == 0
            finally:
                process.kill()
