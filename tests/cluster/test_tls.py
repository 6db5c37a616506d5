"""What each port of a secured local cluster accepts, and the commands on such a cluster."""

import datetime
import re
import shutil
import ssl

import pytest

from harness.certificates import issue_identity, send_get_request
from harness.cluster import reserve_cluster
from harness.commands import run_waybill, run_waybill_json
from harness.credentials import Credentials, get_credentials
from harness.events import assert_stored_once, decode_ndjson, encode_ndjson, make_batch
from harness.waiting import wait_until

# The process, its address in `local list`, and the roles whose certificates it accepts.
MUTUAL_PORTS = {
    "node RPC": ("node-0", "rpc_address", {"node", "admin", "coordinator"}),
    "coordinator RPC": ("coordinator-0", "rpc_address", {"node", "admin", "coordinator"}),
    "threaded coordinator RPC": ("coordinator-1", "rpc_address", {"node", "admin", "coordinator"}),
    "etcd client": ("etcd-0", "http_url", {"admin", "coordinator"}),
    "etcd peer": ("etcd-0", "rpc_address", {"coordinator"}),
}


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("secured") / "cluster") as cluster:
        cluster.bring_up("--shards=1", "--secure")
        run_waybill("certs", "add", "--ca-dir", cluster.directory / "tls", "--admin=admin")
        cluster.run_command("local", "stop", "coordinator-1")
        (cluster.directory / "coordinator.toml").write_text("network_threads = 2")
        cluster.bring_up()
        yield cluster


@pytest.fixture(scope="module")
def foreign_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("foreign") / "ca"
    run_waybill("certs", "create", "--ca-dir", directory, "--coordinator=host=127.0.0.1")
    return directory


@pytest.fixture(scope="module")
def credentials(secured_cluster, foreign_directory):
    """Clients that trust the cluster's CA, by what they present."""
    directory = secured_cluster.directory / "tls"
    authority_path = directory / "ca-key.pem"
    identities = {
        "none": None,
        "foreign": foreign_directory / "hosts/host/identity.pem",
        "expired": issue_identity(directory / "expired.pem", authority_path, day_count=-1),
        "unexpired": issue_identity(directory / "unexpired.pem", authority_path),
    }
    for role in ("node", "admin", "coordinator"):
        identities[role] = directory / f"hosts/{role}/identity.pem"
    return {kind: Credentials(directory / "ca.pem", path) for kind, path in identities.items()}


def get_address(cluster, name, key):
    return cluster.list_processes()[name][key].removeprefix("https://")


def is_accepted(address, client_credentials):
    """etcd answers the request. An RPC port reads it, and closes without an alert."""
    try:
        response = send_get_request(address, client_credentials, "/version")
    except ssl.SSLCertVerificationError:
        raise
    except (ssl.SSLError, ConnectionError):
        return False
    return response == b"" or response.startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("port", MUTUAL_PORTS)
def test_internal_port_accepts_only_valid_certificates_of_its_roles(
    secured_cluster, credentials, port
):
    name, key, roles = MUTUAL_PORTS[port]
    address = get_address(secured_cluster, name, key)
    accepted_kinds = {kind for kind, value in credentials.items() if is_accepted(address, value)}
    assert accepted_kinds == roles | {"unexpired"}


@pytest.mark.parametrize("port", MUTUAL_PORTS)
def test_internal_port_refuses_plaintext(secured_cluster, port):
    name, key, _ = MUTUAL_PORTS[port]
    try:
        response = send_get_request(get_address(secured_cluster, name, key), None, "/version")
    except ConnectionResetError:
        response = b""
    assert response == b"" if name.startswith("etcd") else b"tls_required" in response


def test_http_port_takes_no_certificate_in_place_of_a_key(secured_cluster, credentials):
    address = get_address(secured_cluster, "node-0", "http_url")
    for value in credentials.values():
        assert send_get_request(address, value, "/v1/cluster").startswith(b"HTTP/1.1 401")


def test_http_port_explains_plaintext(secured_cluster):
    address = get_address(secured_cluster, "node-0", "http_url")
    assert send_get_request(address, None, "/healthz").startswith(b"HTTP/1.1 400")
    # The refusal must outlive an upload that the server never reads.
    result = run_waybill(
        *("ingest", "-", "--format=ndjson", f"--endpoint=http://{address}"),
        input_text=encode_ndjson(make_batch(5000)),
        expected_exit_code=1,
    )
    assert "use https://" in result.stderr


def test_metrics_show_the_expiry_and_refused_handshakes(secured_cluster):
    def read_metric(name):
        text = secured_cluster.get_api().get_response("/metrics").body.decode()
        return float(re.findall(rf'^waybill_{name}{{.*purpose="HTTP".*}} (.*)', text, re.M)[0])

    failure_count = read_metric("tls_handshake_failures_total")
    send_get_request(get_address(secured_cluster, "node-0", "http_url"), None, "/healthz")
    assert read_metric("tls_handshake_failures_total") == failure_count + 1
    listing = run_waybill_json("certs", "list", "--ca-dir", secured_cluster.directory / "tls")
    expiry_time = datetime.datetime.fromisoformat(listing["ca_expires"]).timestamp()
    assert read_metric("certificate_expiry_timestamp_seconds") == expiry_time


def test_client_verifies_the_server(secured_cluster, foreign_directory):
    url = secured_cluster.get_api().url
    environment = get_credentials(url).build_environment()
    for endpoint in (url, url.replace("127.0.0.1", "localhost"), url.removeprefix("https://")):
        run_waybill("status", "--endpoint", endpoint, environment=environment)
    for flags in (["--ca-file", foreign_directory / "ca.pem"], []):
        # Without retries, or the command would outlast the harness's timeout.
        result = run_waybill(
            *("status", "--endpoint", url, "--timeout=3600", *flags),
            environment=environment | {"WAYBILL_CA_FILE": ""},
            expected_exit_code=1,
        )
        assert "certificate is not trusted" in result.stderr
        assert ("set --ca-file" in result.stderr) == (not flags)


def test_administrative_calls_need_an_administrator(secured_cluster, foreign_directory):
    address = get_address(secured_cluster, "coordinator-1", "rpc_address")
    hosts = secured_cluster.directory / "tls/hosts"

    def run_init(*flags):
        arguments = ("init", f"--coordinators={address}", "--shards=1", "--nodes=a:1,b:2,c:3")
        return run_waybill(*arguments, *flags, expected_exit_code=1).stderr

    assert "already" in run_init("--tls-dir", hosts / "admin")
    assert "wrong role" in run_init("--tls-dir", hosts / "node")
    assert "not trusted" in run_init("--tls-dir", foreign_directory / "hosts/admin", "--timeout=3")
    assert "--tls-dir" in run_init("--timeout=3")


def test_every_command_works_and_no_log_has_a_key(secured_cluster):
    cluster = secured_cluster
    events = make_batch(2000)
    cluster.run_command("ingest", "-", "--format=ndjson", input_text=encode_ndjson(events))
    new_node = cluster.run_json_command("local", "add-node", "--rack=rack-2")["name"]
    cluster.run_command("node", "replace", "node-2", new_node, "--wait")
    cluster.run_command("coordinator", "replace", "coordinator-2", "coordinator-3")
    cluster.run_command("local", "down")
    for member in cluster.list_processes("etcd").values():
        shutil.rmtree(member["data_dir"])
    assert "waybill recover" in cluster.bring_up(expected_exit_code=1).stderr
    cluster.run_command("recover")
    cluster.bring_up("--secure")
    wait_until(lambda: cluster.get_status()["healthy"], "a healthy cluster")
    assert_stored_once(decode_ndjson(cluster.run_command("export").stdout), events)

    key_lines = {
        path.read_text().split("-----BEGIN PRIVATE KEY-----\n")[1].splitlines()[0]
        for path in cluster.directory.glob("tls/hosts/*/identity.pem")
    }
    for name in cluster.list_processes():
        log = cluster.read_log(name)
        assert "expiry_time" in log and not any(line in log for line in key_lines)
