"""A server stops although a name lookup is running."""

import socket

import pytest

from harness.commands import BINARY_PATH, start_command
from harness.network import enter_network_namespace
from harness.waiting import TIMEOUT_SECONDS, wait_until

# A lookup takes 150 s with this configuration.
RESOLVER_CONFIG = "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"
STOP_TIMEOUT_SECONDS = 25


def is_listening():
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", 7401)) == 0


@pytest.mark.parametrize("listen_host", ["127.0.0.1", "listener.test"])
@pytest.mark.parametrize("role", ["node", "coordinator"])
def test_server_stops_while_its_name_server_is_silent(tmp_path, role, listen_host):
    config_path = tmp_path / "resolv.conf"
    config_path.write_text(RESOLVER_CONFIG)
    flags = {
        "node": [
            f"--data-dir={tmp_path}/data",
            "--coordinators=waybill.test:7401",
            "--http-listen=127.0.0.1:7400",
        ],
        "coordinator": ["--etcd=waybill.test:2379"],
    }[role]
    script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    command_line = ["unshare", "--mount", "sh", "-c", script, config_path, BINARY_PATH, role]
    command_line += [*flags, "--name=a", "--rack=a", f"--listen={listen_host}:7401", "--insecure"]
    with enter_network_namespace(), socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        name_server.settimeout(TIMEOUT_SECONDS)
        with start_command(tmp_path / role, command_line) as server:
            expected_label = b"waybill" if listen_host == "127.0.0.1" else b"listener"
            wait_until(lambda: expected_label in name_server.recv(512), "the lookup")
            if listen_host == "127.0.0.1":
                wait_until(is_listening, "the listener, which follows the signal handler")
            server.process.terminate()
            assert server.process.wait(STOP_TIMEOUT_SECONDS) == 0
