"""A connection between etcd members ends with its certificate, without an operator's restart."""

import shutil
import ssl
import time

import pytest

from harness.certificates import (
    connect_to,
    is_etcd_answering,
    issue_expiring_identity,
    send_get_request,
)
from harness.commands import run_waybill
from harness.credentials import Credentials
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.events import make_batch
from harness.log_rollback import MEMBER_NAMES
from harness.waiting import wait_until

RESTART_MESSAGE = "restarting etcd to close its connections"
LIFETIME_SECONDS = 30


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1, "--secure")
    return new_cluster


def replace_identity(cluster, source_path):
    """Return once each supervisor has loaded the file."""

    def count_reloads(name):
        return cluster.read_log(name).count("loaded the certificate")

    old_counts = {name: count_reloads(name) for name in MEMBER_NAMES}
    path = cluster.directory / "tls/hosts/coordinator/identity.pem"
    shutil.copy(source_path, path.with_suffix(".new")).replace(path)
    wait_until(
        lambda: all(count_reloads(name) > count for name, count in old_counts.items()), "a reload"
    )


def wait_for_restarts(cluster):
    wait_until(
        lambda: all(RESTART_MESSAGE in cluster.read_log(name) for name in MEMBER_NAMES),
        "the restart of each member",
    )
    wait_until_etcd_is_healthy(cluster)
    cluster.get_api().save_events(make_batch(1))
    assert [cluster.read_log(name).count(RESTART_MESSAGE) for name in MEMBER_NAMES] == [1, 1, 1]


def test_connection_ends_when_its_ca_is_removed(cluster, tmp_path):
    directory = cluster.directory / "tls"
    old_identity_path = shutil.copy(directory / "hosts/coordinator/identity.pem", tmp_path)
    credentials = Credentials(directory / "ca.pem", old_identity_path)
    address = cluster.list_processes()["etcd-0"]["rpc_address"]
    run_waybill("certs", "rotate-ca", "begin", "--ca-dir", directory)
    cluster.run_command("local", "down")
    run_waybill("certs", "rotate-ca", "switch", "--ca-dir", directory)
    cluster.bring_up()
    wait_until_etcd_is_healthy(cluster)
    with connect_to(address, credentials) as stream:
        assert is_etcd_answering(stream)
        run_waybill("certs", "rotate-ca", "finish", "--ca-dir", directory)
        wait_until(lambda: not is_etcd_answering(stream), "the end of the connection")
    wait_for_restarts(cluster)
    with pytest.raises((ssl.SSLError, ConnectionError)):
        send_get_request(address, credentials, "/version")


def test_connection_ends_when_the_members_certificate_expires(cluster, tmp_path):
    directory = cluster.directory / "tls"
    renewed_path = shutil.copy(directory / "hosts/coordinator/identity.pem", tmp_path)
    path = tmp_path / "expiring.pem"
    expiry_time = issue_expiring_identity(path, directory / "ca-key.pem", LIFETIME_SECONDS)
    replace_identity(cluster, path)
    address = cluster.list_processes()["etcd-0"]["rpc_address"]
    with connect_to(address, Credentials(directory / "ca.pem", path)) as stream:
        assert is_etcd_answering(stream)
        replace_identity(cluster, renewed_path)
        wait_until(lambda: not is_etcd_answering(stream), "the end of the connection")
    assert time.time() >= expiry_time
    wait_for_restarts(cluster)
