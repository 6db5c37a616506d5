"""`waybill certs`, and the TLS flags of the servers. No test here needs a cluster."""

import os
import shutil
import stat

import pytest

from harness.certificates import (
    fetch_certificate,
    issue_identity,
    read_certificate,
    run_openssl,
)
from harness.commands import run_waybill, run_waybill_json, start_waybill
from harness.credentials import Credentials
from harness.network import enter_network_namespace
from harness.ports import reserve_ports
from harness.waiting import wait_until


@pytest.fixture
def ca_directory(tmp_path):
    directory = tmp_path / "ca"
    previous_umask = os.umask(0)
    try:
        run_certs(directory, "create", "--node=store=127.0.0.1,::1", "--coordinator=localhost")
    finally:
        os.umask(previous_umask)
    return directory


def run_certs(directory, *arguments):
    return run_waybill_json("certs", *arguments, "--ca-dir", directory)


def get_certs_error(directory, *arguments):
    return run_waybill("certs", *arguments, "--ca-dir", directory, expected_exit_code=1).stderr


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_subjects(result):
    return [(entry["name"], entry["role"], entry["hosts"]) for entry in result["certificates"]]


def verify_identities(directory, ca_path):
    for path in directory.glob("hosts/*/identity.pem"):
        run_openssl("verify", "-x509_strict", "-CAfile", ca_path, path)


def build_server_arguments(role, tmp_path, port):
    """Every address is one of the test's own loopback ports."""
    addresses = [f"127.0.0.1:{port + offset}" for offset in range(4)]
    data_flag = f"--data-dir={tmp_path / role}"
    flags = {
        "node": {"--http-listen": addresses[1], "--coordinators": addresses[2], "--rack": "a"},
        "coordinator": {"--etcd": addresses[1], "--rack": "a"},
        "etcd": {"--peer-listen": addresses[1], "--members": ",".join(addresses[1:])},
    }[role] | {"--name": role, "--listen": addresses[0]}
    return [role, *([] if role == "coordinator" else [data_flag])], flags


def format_flags(flags):
    return [f"{flag}={value}" for flag, value in flags.items()]


def test_create_add_and_renew(ca_directory):
    for path in [ca_directory, *ca_directory.rglob("*")]:
        expected_mode = 0o700 if path.is_dir() else 0o600
        assert stat.S_IMODE(path.stat().st_mode) == expected_mode, path
        assert path.name != "ca.pem" or "KEY" not in path.read_text()
    subjects = [
        ("admin", "admin", []),
        ("late", "node", ["*.example", "10.0.0.1"]),
        ("localhost", "coordinator", ["localhost"]),
        ("store", "node", ["127.0.0.1", "::1"]),
    ]
    added = run_certs(ca_directory, "add", "--node=late=*.example,10.0.0.1", "--days=2")
    assert list_subjects(added) == subjects

    before = read_files(ca_directory)
    renewed = run_certs(ca_directory, "renew", "late", "--days=3650")
    changed_paths = [
        path for path, data in read_files(ca_directory).items() if before[path] != data
    ]
    assert changed_paths == [ca_directory / "hosts/late/identity.pem"]
    assert added["certificates"][1]["expires"] < renewed["certificates"][1]["expires"]
    assert renewed["certificates"][1]["expires"] == renewed["ca_expires"]
    assert list_subjects(run_certs(ca_directory, "renew")) == subjects
    verify_identities(ca_directory, ca_directory / "ca.pem")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["create", "--node=other"], "exists"),
        (["add", "--node=new", "--node=store=10.0.0.1"], "exists"),
        (["add", "--node=new", "--coordinator=new"], "twice"),
        (["add", "--node=../outside=host"], "must start with"),
        (["add", "--node=new=host:7400"], "without a port"),
        (["add", "--node=new=host,"], 'host ""'),
        (["add", "--node=new=ADMIN.Waybill.invalid"], "outside waybill.invalid"),
        (["add"], "--node"),
        (["renew", "store", "absent"], '"absent"'),
        (["rotate-ca", "switch"], "no rotation"),
        (["rotate-ca", "finish"], "no rotation"),
    ],
)
def test_refusal_changes_no_file(ca_directory, arguments, expected_text):
    before = read_files(ca_directory)
    assert expected_text in get_certs_error(ca_directory, *arguments)
    assert read_files(ca_directory) == before


def test_each_rotation_step_trusts_the_certificates_of_the_next(ca_directory, tmp_path):
    old_ca_path = shutil.copy(ca_directory / "ca.pem", tmp_path / "old.pem")
    assert run_certs(ca_directory, "rotate-ca", "begin")["next_rotation_step"] == "switch"
    both_path = shutil.copy(ca_directory / "ca.pem", tmp_path / "both.pem")
    run_certs(ca_directory, "rotate-ca", "begin")
    run_certs(ca_directory, "add", "--node=early")
    verify_identities(ca_directory, old_ca_path)
    assert "switch" in get_certs_error(ca_directory, "rotate-ca", "finish")

    assert run_certs(ca_directory, "rotate-ca", "switch")["next_rotation_step"] == "finish"
    run_certs(ca_directory, "add", "--node=late")
    verify_identities(ca_directory, both_path)
    assert run_certs(ca_directory, "rotate-ca", "finish")["next_rotation_step"] is None
    verify_identities(ca_directory, ca_directory / "ca.pem")
    [trusted] = {path.read_text() for path in ca_directory.rglob("ca.pem")}
    assert old_ca_path.read_text() + trusted == both_path.read_text()


@pytest.mark.parametrize(
    ("role", "flag", "advertise_flag"),
    [
        ("node", "--listen", "--advertise"),
        ("node", "--http-listen", "--http-advertise"),
        ("coordinator", "--listen", "--advertise"),
        ("etcd", "--listen", "--advertise"),
        ("etcd", "--peer-listen", "--peer-advertise"),
    ],
)
def test_plaintext_beyond_loopback_needs_the_insecure_flag(tmp_path, role, flag, advertise_flag):
    with enter_network_namespace(), reserve_ports() as port:
        arguments, flags = build_server_arguments(role, tmp_path, port)
        flags |= {advertise_flag: flags[flag], flag: flags[flag].replace("127.0.0.1", "0.0.0.0")}
        arguments += format_flags(flags)
        error = run_waybill(*arguments, expected_exit_code=2).stderr
        assert all(text in error for text in (f"{flag} 0.0.0.0", "--tls-dir", "--insecure"))

        (tmp_path / "config.toml").write_text("insecure = true")
        with start_waybill(
            tmp_path / "run", *arguments, "--config", tmp_path / "config.toml"
        ) as run:
            wait_until(lambda: is_listening(port + (role != "coordinator")), "a listener")
            assert run.is_running()


def is_listening(port):
    with open("/proc/thread-self/net/tcp") as table:
        return any(f":{port:04X} 00000000:0000 0A" in line for line in table)


def test_server_refuses_unusable_certificates(ca_directory, tmp_path, base_port):
    directory = ca_directory / "hosts/store"
    identity_path = directory / "identity.pem"

    def get_start_error(role="node", exit_code=1, **overrides):
        arguments, flags = build_server_arguments(role, tmp_path, base_port)
        flags |= {f"--{key.replace('_', '-')}": value for key, value in overrides.items()}
        arguments += [*format_flags(flags), "--tls-dir", directory]
        return run_waybill(*arguments, expected_exit_code=exit_code).stderr

    assert "wrong role" in get_start_error("coordinator")
    assert "wrong role" in get_start_error("etcd")
    assert "must use https://" in get_start_error(
        "coordinator", 2, etcd=f"http://[::1]:{base_port}"
    )
    assert "advertised host localhost" in get_start_error(advertise=f"localhost:{base_port}")
    assert "advertised host localhost" in get_start_error(http_advertise=f"localhost:{base_port}")
    certificate = run_openssl("x509", "-in", identity_path)
    identity_path.write_text(certificate)
    assert "no unencrypted PEM private key" in get_start_error()
    identity_path.write_text(certificate + run_openssl("pkey", "-in", ca_directory / "ca-key.pem"))
    assert "does not belong" in get_start_error()
    issue_identity(identity_path, ca_directory / "ca-key.pem", day_count=-1)
    assert "expired at" in get_start_error()
    run_certs(tmp_path / "foreign", "create", "--node=store=127.0.0.1")
    shutil.copy(tmp_path / "foreign/hosts/store/identity.pem", identity_path)
    assert "does not verify" in get_start_error()
    (directory / "ca.pem").write_text("")
    assert "ca.pem is empty" in get_start_error()


def test_public_http_certificate_is_reloaded(ca_directory, tmp_path, base_port):
    run_certs(tmp_path / "public", "create", "--admin=unused")
    paths = {"--http-cert": tmp_path / "chain.pem", "--http-key": tmp_path / "key.pem"}

    def install_certificate():
        path = issue_identity(tmp_path / "new.pem", tmp_path / "public/ca-key.pem")
        paths["--http-cert"].write_text(run_openssl("x509", "-in", path))
        paths["--http-key"].write_text(run_openssl("pkey", "-in", path))
        return read_certificate(path)

    def fetch_http_certificate():
        client = Credentials(tmp_path / "public/ca.pem")
        return fetch_certificate(flags["--http-listen"], client)

    certificate = install_certificate()
    arguments, flags = build_server_arguments("node", tmp_path, base_port)
    arguments += format_flags(flags | paths | {"--tls-dir": ca_directory / "hosts/store"})
    with start_waybill(tmp_path / "run", *arguments) as node:
        wait_until(lambda: is_listening(base_port + 1), "the HTTP listener")
        assert fetch_http_certificate() == certificate
        assert "renew it" in node.read_stderr()  # It expires in a day.
        certificate = install_certificate()
        wait_until(lambda: fetch_http_certificate() == certificate, "the new certificate")
