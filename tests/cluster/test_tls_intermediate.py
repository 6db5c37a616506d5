"""A cluster whose CA is an intermediate of a root that also signs for others."""

import ssl

import pytest

from harness.certificates import issue_identity, run_openssl, send_get_request
from harness.credentials import Credentials
from harness.events import assert_stored_once, decode_ndjson, encode_ndjson, make_batch
from harness.waiting import wait_until

INTERNAL_PORTS = [
    ("node-0", "rpc_address"),
    ("coordinator-0", "rpc_address"),
    ("etcd-0", "http_url"),
    ("etcd-0", "rpc_address"),
]


def create_authority(path, issuer_path=None):
    """Write a CA's certificate and key to path, and return the certificate."""
    certificate = run_openssl(
        *("req", "-x509", "-newkey", "rsa:2048", "-noenc", "-keyout", path),
        *("-subj", f"/CN={path.stem}", *(("-CA", issuer_path) if issuer_path else ())),
    )
    path.write_text(certificate + path.read_text())
    return certificate


def completes_handshake(address, credentials):
    try:
        send_get_request(address, credentials, "/version")
    except ssl.SSLCertVerificationError:
        raise
    except (ssl.SSLError, ConnectionError):
        return False
    return True


@pytest.mark.parametrize("trusted_names", [["cluster"], ["root", "cluster"]])
def test_intermediate_alone_is_the_trust_anchor(new_cluster, tmp_path, trusted_names):
    cluster = new_cluster
    root_path = tmp_path / "root.pem"
    certificates = {"root": create_authority(root_path)}
    for name in ("cluster", "sibling"):
        certificates[name] = create_authority(tmp_path / f"{name}.pem", root_path)
    identity_paths = {}
    for name, certificate in certificates.items():
        path = issue_identity(tmp_path / f"{name}-identity.pem", tmp_path / f"{name}.pem")
        path.write_text(path.read_text() + certificate)
        identity_paths[name] = path

    cluster.bring_up("--shards=1", "--secure")
    cluster.run_command("local", "down")
    for path in (cluster.directory / "tls").rglob("ca.pem"):
        path.write_text("".join(certificates[name] for name in trusted_names))
    for path in (cluster.directory / "tls").rglob("identity.pem"):
        path.write_text(identity_paths["cluster"].read_text())
    cluster.bring_up()
    events = make_batch(100)
    cluster.run_command("ingest", "-", "--format=ndjson", input_text=encode_ndjson(events))
    exported = cluster.run_command("export", "--consistency=strong").stdout
    assert_stored_once(decode_ndjson(exported), events)

    for name, key in INTERNAL_PORTS:
        address = cluster.list_processes()[name][key].removeprefix("https://")
        accepted_issuers = [
            issuer
            for issuer, path in identity_paths.items()
            if completes_handshake(address, Credentials(root_path, path))
        ]
        assert accepted_issuers == ["cluster"], (name, key)

    # A client refuses a server's certificate from the sibling too.
    node_names = list(cluster.list_processes("node"))
    cluster.run_command("local", "stop", *node_names)
    (cluster.directory / "node.toml").write_text(f'http_cert = "{identity_paths["sibling"]}"')
    cluster.start_processes(*node_names)
    wait_until(
        lambda: "is not trusted" in cluster.run_command("export", expected_exit_code=1).stderr,
        "the refusal of the nodes' HTTP certificate",
    )
