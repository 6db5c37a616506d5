"""Certificates and the CA are replaced under load, as the manual describes."""

import select
import shutil
import ssl

import pytest

from harness.certificates import connect_to, fetch_certificate, read_certificate, send_get_request
from harness.commands import run_waybill
from harness.credentials import Credentials
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.load import run_load
from harness.waiting import wait_until

RELOAD_MESSAGE = "loaded the certificate"


class Rotation:
    def __init__(self, cluster):
        self.cluster = cluster
        self.directory = cluster.directory / "tls"
        self.processes = cluster.list_processes()
        self.credentials = Credentials(
            self.directory / "ca.pem", self.get_identity_path("coordinator")
        )

    def get_identity_path(self, role):
        return self.directory / f"hosts/{'node' if role == 'node' else 'coordinator'}/identity.pem"

    def list_ports(self):
        """Return the role and the address of every port."""
        return [
            (process["role"], address.removeprefix("https://"))
            for process in self.processes.values()
            for address in (process["rpc_address"], process["http_url"])
            if address
        ]

    def count_reloads(self, name):
        return self.cluster.read_log(name).count(RELOAD_MESSAGE)

    def run_certs_command(self, *arguments):
        """Return once every server uses the new files."""
        expected_counts = {
            name: self.count_reloads(name) + (2 if process["role"] == "node" else 1)
            for name, process in self.processes.items()
            if process["role"] != "etcd"
        }
        run_waybill("certs", *arguments, "--ca-dir", self.directory)
        wait_until(
            lambda: all(self.count_reloads(name) >= n for name, n in expected_counts.items()),
            "a reload in every server",
        )
        for role, address in self.list_ports():
            expected = read_certificate(self.get_identity_path(role))
            assert fetch_certificate(address, self.credentials) == expected

    def restart_processes(self, *names):
        for name in names:
            self.cluster.run_command("local", "stop", name)
            self.cluster.bring_up()
            wait_until_etcd_is_healthy(self.cluster)


def test_rotation_under_load_loses_no_request(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--secure")
    rotation = Rotation(cluster)
    old_identity_path = shutil.copy(rotation.get_identity_path("coordinator"), tmp_path)
    etcd_names = list(cluster.list_processes("etcd"))
    endpoints = [node["http_url"] for node in cluster.list_processes("node").values()]
    pids = cluster.get_pids()

    with run_load(endpoints, tmp_path) as load:
        rotation.run_certs_command("renew")
        load.wait_for_acknowledgements()

        # A node with unusable files still accepts connections with the certificate that it has.
        identity_path = rotation.get_identity_path("node")
        identity, certificate = identity_path.read_text(), read_certificate(identity_path)
        identity_path.write_text(identity[: len(identity) // 2])
        wait_until(lambda: "keeping the previous" in cluster.read_log("node-0"), "an error")
        address = rotation.processes["node-0"]["rpc_address"]
        assert fetch_certificate(address, rotation.credentials) == certificate
        identity_path.write_text(identity)
        assert cluster.get_pids() == pids

        rotation.run_certs_command("rotate-ca", "begin")
        run_count = len(load.runs)
        rotation.restart_processes(*etcd_names)
        wait_until(lambda: len(load.runs) > run_count, "a client that trusts both CAs")
        rotation.run_certs_command("rotate-ca", "switch")
        rotation.run_certs_command("rotate-ca", "finish")
        # The restarted node and coordinator need new connections to and from all the others.
        rotation.restart_processes(*etcd_names, "node-1", "coordinator-0")
        load.wait_for_acknowledgements()

    old_credentials = Credentials(rotation.credentials.ca_path, old_identity_path)
    for name, process in rotation.processes.items():
        with pytest.raises((ssl.SSLError, ConnectionError)):
            send_get_request(process["rpc_address"], old_credentials, f"/{name}")
    assert cluster.get_pids()["node-0"] == pids["node-0"]


def test_connection_ends_when_its_ca_is_removed(new_cluster):
    new_cluster.bring_up("--shards", 1, "--secure")
    directory = new_cluster.directory / "tls"
    credentials = Credentials(directory / "ca.pem", directory / "hosts/node/identity.pem")

    def count_reloads():
        return new_cluster.read_log("node-0").count("loaded the certificate")

    with connect_to(new_cluster.list_processes()["node-0"]["rpc_address"], credentials) as stream:
        for step in "begin", "switch", "finish":
            assert not select.select([stream], [], [], 0)[0], "the connection has ended too early"
            expected_count = count_reloads() + 2  # One for each port.
            run_waybill("certs", "rotate-ca", step, "--ca-dir", directory)
            wait_until(lambda count=expected_count: count_reloads() >= count, "a reload")
        assert select.select([stream], [], [], 30)[0], "the connection is still open"
        assert stream.recv(1) == b""
