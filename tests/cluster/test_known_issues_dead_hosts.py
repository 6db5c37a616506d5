"""Open bugs of the manual's recipes beside a host that has stopped answering. See README.md."""

import concurrent.futures
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.commands import run_tool, start_command, start_waybill
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.manual import read_code_blocks
from harness.network import CLIENT_NAME, start_isolated_cluster
from harness.waiting import wait_until
from test_load_balancers import adapt_recipe, connect_through_proxy

CLIENT_COUNT = 12
QUERY_TIMEOUT_SECONDS = 30  # Three times what the HAProxy recipe needs.
ROLL_TAKEOVER_SECONDS = 10  # Then another run of `upgrade roll` may stop processes.


def run_queries(api, deadline):
    """Send queries on one connection until deadline, and return whether one has timed out."""
    body = json.dumps({"aggregates": ["count"]})
    headers = api.build_headers({"Content-Type": "application/json"})
    with contextlib.closing(api.open_connection(QUERY_TIMEOUT_SECONDS)) as connection:
        while time.monotonic() < deadline:
            try:
                connection.request("POST", "/v1/query", body, headers)
                response = connection.getresponse()
                response.read()
            except TimeoutError:
                return True
            assert response.status in (200, 429, 502, 503, 504)
            time.sleep(0.02)
    return False


@mark_known_issue("nginx has only a read timeout, and a query may be silent for 5 minutes")
def test_nginx_recipe_ends_a_query_on_a_dead_machine(tmp_path, base_port):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--secure") as cluster:
        recipe = adapt_recipe("nginx", cluster, base_port)
        with (
            connect_through_proxy("nginx", recipe, cluster, base_port) as api,
            concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor,
        ):
            assert api.count_events() == 0
            deadline = time.monotonic() + 8
            clients = [executor.submit(run_queries, api, deadline) for _ in range(CLIENT_COUNT)]
            time.sleep(3)  # The proxy opens its connections to every node.
            with cluster.network.partition_two_way([CLIENT_NAME], ["node-2"]):
                cluster.kill_processes("node-2")
                timeout_count = sum(client.result() for client in clients)
                assert cluster.get_api("node-0").count_events() == 0
    with expect_known_issue():
        assert timeout_count == 0


def format_options(options):
    return [f"-o{name}={value}" for name, value in options.items()]


@contextlib.contextmanager
def start_sshd(directory, port):
    """Yield an environment whose `ssh` reaches a new sshd on port, for any host name."""
    sshd_path = shutil.which("sshd", path=f"{os.environ['PATH']}:/usr/sbin")
    if sshd_path is None:
        pytest.skip("this test needs sshd, from openssh-server")
    key_path, host_key_path = directory / "key", directory / "host_key"
    for path in key_path, host_key_path:
        run_tool("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", path)
    server_options = {
        "ListenAddress": f"127.0.0.1:{port}",
        "HostKey": host_key_path,
        "AuthorizedKeysFile": f"{key_path}.pub",
        "AuthenticationMethods": "publickey",
        "StrictModes": "no",
        "PidFile": "none",
    }
    client_options = {
        "HostName": "127.0.0.1",
        "Port": port,
        "IdentityFile": key_path,
        "IdentitiesOnly": "yes",
        "UserKnownHostsFile": directory / "known_hosts",
        "StrictHostKeyChecking": "accept-new",
    }
    server_flags = ["-f/dev/null", *format_options(server_options)]
    client_flags = ["-F/dev/null", *format_options(client_options)]
    write_script(directory / "ssh", f'exec /usr/bin/ssh {shlex.join(client_flags)} "$@"')
    Path("/run/sshd").mkdir(exist_ok=True)
    with start_command(directory / "sshd", [sshd_path, "-D", "-e", *server_flags]) as sshd:
        wait_until(lambda: "listening" in sshd.read_stderr() or not sshd.is_running(), "sshd")
        assert sshd.is_running(), sshd.read_stderr()
        try:
            yield {"PATH": f"{directory}:{os.environ['PATH']}"}
        finally:
            # A session outlives the listener, and one that is cut off outlives its client.
            pid = sshd.process.pid
            for session_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(session_pid), signal.SIGKILL)


def write_script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)


@mark_known_issue("sshd hangs up the command's terminal only when it notices the client's exit")
def test_remote_command_of_a_killed_roll_restarts_nothing_after_a_partition(tmp_path, base_port):
    [command] = re.findall(r"upgrade roll --exec '(.*)'", read_code_blocks("upgrades.md", "sh"))
    started_path, resumed_path, restarted_path = (
        tmp_path / name for name in ("started", "resumed", "restarted")
    )
    # A `sudo` that is delayed, and then records the restart instead of running it.
    assert " sudo " in command
    command = command.replace(" sudo ", f" {tmp_path}/sudo ")
    write_script(
        tmp_path / "sudo",
        f"touch {started_path}\n"
        f"until [ -e {resumed_path} ]; do sleep 0.1; done\n"
        f'echo "$@" > {restarted_path}',
    )
    with (
        start_isolated_cluster(tmp_path / "cluster", 1) as cluster,
        start_sshd(tmp_path, base_port) as environment,
    ):
        arguments = "upgrade", "roll", "--exec", command, "--dir", cluster.directory
        with start_waybill(tmp_path / "roll", *arguments, environment=environment) as roll:
            wait_until(lambda: started_path.exists() or not roll.is_running(), "the command")
            assert roll.is_running(), roll.read_stderr()
            with cluster.network.drop_packets([f"tcp dport {base_port}", f"tcp sport {base_port}"]):
                roll.process.kill()
                time.sleep(ROLL_TAKEOVER_SECONDS + 2)
                resumed_path.touch()
                time.sleep(2)
    with expect_known_issue():
        assert not restarted_path.exists(), restarted_path.read_text()
