"""Certificates that `waybill certs` would not issue, and connections that present them."""

import contextlib
import http.client
import socket
import ssl
import time

from harness.commands import run_tool
from harness.waiting import TIMEOUT_SECONDS

# Debian's own: a newer OpenSSL earlier in PATH refuses to issue an expired certificate.
OPENSSL_PATH = "/usr/bin/openssl"
COORDINATOR_NAMES = "IP:127.0.0.1,DNS:admin.waybill.invalid,DNS:coordinator.waybill.invalid"


def run_openssl(*arguments, input_text=None):
    return run_tool(OPENSSL_PATH, *arguments, input_text=input_text)


def issue_identity(path, authority_path, day_count=1, names=COORDINATOR_NAMES):
    """Write an RSA key and its certificate to path. A negative day_count makes it expired."""
    request = run_openssl(
        *("req", "-new", "-newkey", "rsa:2048", "-noenc", "-keyout", path, "-subj", "/CN=test"),
        *("-addext", f"subjectAltName={names}"),
    )
    certificate = run_openssl(
        *("x509", "-req", "-CA", authority_path, "-days", day_count, "-copy_extensions", "copy"),
        input_text=request,
    )
    path.write_text(certificate + path.read_text())
    return path


def issue_expiring_identity(path, authority_path, lifetime_seconds):
    """As issue_identity, which counts in days. Return the expiry time."""
    issue_identity(path, authority_path)
    database_path, config_path = path.with_suffix(".index"), path.with_suffix(".conf")
    database_path.write_text("")
    config_path.write_text(
        f"[ca]\ndefault_ca = test\n[test]\ndatabase = {database_path}\nrand_serial = yes\n"
        f"new_certs_dir = {path.parent}\ndefault_md = sha256\ncopy_extensions = copy\n"
        "policy = policy\n[policy]\ncommonName = supplied\n"
    )
    request_path = path.with_suffix(".request")
    run_openssl(
        *("req", "-new", "-key", path, "-subj", "/CN=test", "-out", request_path),
        *("-addext", f"subjectAltName={COORDINATOR_NAMES}"),
    )
    key = run_openssl("pkey", "-in", path)
    expiry_time = int(time.time()) + lifetime_seconds
    certificate = run_openssl(
        *("ca", "-batch", "-notext", "-config", config_path, "-in", request_path),
        *("-cert", authority_path, "-keyfile", authority_path),
        *("-enddate", time.strftime("%Y%m%d%H%M%SZ", time.gmtime(expiry_time))),
    )
    path.write_text(certificate + key)
    return expiry_time


def read_certificate(identity_path):
    """Return the first certificate of the file in DER."""
    return ssl.PEM_cert_to_DER_cert(run_openssl("x509", "-in", identity_path))


@contextlib.contextmanager
def connect_to(address, credentials):
    """Yield a socket, which uses TLS unless credentials is None."""
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as stream:
        if credentials is None:
            yield stream
        else:
            with credentials.create_tls_context().wrap_socket(stream, server_hostname=host) as tls:
                yield tls


def is_etcd_answering(stream):
    """Send one more request on an established connection to either port of etcd."""
    try:
        stream.sendall(b"GET /version HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        with http.client.HTTPResponse(stream) as response:
            response.begin()
            return b"etcdserver" in response.read()
    except (OSError, http.client.HTTPException):
        return False


def fetch_certificate(address, credentials):
    with connect_to(address, credentials) as stream:
        return stream.getpeercert(binary_form=True)


def send_get_request(address, credentials, path):
    """Return the start of the response, if there is one. A TLS alert raises ssl.SSLError."""
    with connect_to(address, credentials) as stream:
        stream.sendall(
            f"GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n".encode()
        )
        return stream.recv(65536)
