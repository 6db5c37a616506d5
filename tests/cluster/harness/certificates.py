"""Certificates that `waybill certs` would not issue, and connections that present them."""

import contextlib
import socket
import ssl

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
