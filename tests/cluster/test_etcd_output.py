"""etcd's output reaches the launcher's standard error, whose state does not affect etcd."""

import contextlib
import os
import subprocess

import pytest

from harness.commands import BINARY_PATH
from harness.etcd_health import is_voting_member
from harness.waiting import wait_until


@contextlib.contextmanager
def restart_member_with_output(cluster, name, descriptor):
    members = cluster.list_processes("etcd")
    member = members[name]
    cluster.run_command("local", "stop", name)
    command_line = [
        *(BINARY_PATH, "etcd", f"--name={name}", f"--data-dir={member['data_dir']}"),
        f"--listen={member['http_url'].removeprefix('http://')}",
        f"--peer-listen={member['rpc_address']}",
        f"--members={','.join(other['rpc_address'] for other in members.values())}",
    ]
    with subprocess.Popen(command_line, stdout=descriptor, stderr=descriptor) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


def fill_pipe(writer):
    os.set_blocking(writer.fileno(), False)
    while writer.write(b"\n" * 4096) is not None:
        pass
    os.set_blocking(writer.fileno(), True)


@pytest.mark.parametrize("pipe_state", ["full", "closed"])
def test_member_serves_beside_an_unusable_log_pipe(new_cluster, pipe_state):
    new_cluster.bring_up("--shards", 1)
    url = new_cluster.list_processes()["etcd-0"]["http_url"]
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        if pipe_state == "full":
            fill_pipe(writer)
        else:
            reader.close()
        with restart_member_with_output(new_cluster, "etcd-0", writer) as launcher:

            def is_serving():
                assert launcher.poll() is None
                return is_voting_member(url, 3)

            wait_until(is_serving, "a serving member")


def test_log_has_the_last_output_of_etcd(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.run_command("local", "stop", "etcd-0")
    wait_until(lambda: '"closed etcd server"' in new_cluster.read_log("etcd-0"), "the last line")
