"""A proxy before an S3Server. It checks requests as strictly as S3 does, and injects faults."""

import base64
import contextlib
import dataclasses
import hashlib
import http.server
import re
import ssl
import threading
import urllib.parse

from harness.s3 import format_target

FORWARDED_HEADER_PREFIXES = ("range", "if-", "content-md5", "x-amz-meta-")


@dataclasses.dataclass
class Request:
    method: str
    path: str
    query: dict
    headers: dict  # The signed ones.

    def is_chunk_upload(self):
        return "partNumber" in self.query

    def is_completion(self):
        return self.method == "POST" and "uploadId" in self.query


def format_error(code, message="injected"):
    return f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


class S3Proxy:
    """choose_fault(request) may block. It returns None, (status, body), or one of these:

    "cut_request"   closes the connection after half of the request's body.
    "lose_response" closes it after the server has executed the request.
    "cut_response"  closes it after half of the response's body.
    """

    def __init__(self, server):
        self.server = server
        self.url = ""
        self.violations = []
        self.reset()

    def reset(self):
        self.choose_fault = lambda request: None
        self.page_size = None  # Of listings.
        self.requests = []

    def check_request(self, request, target, authorization, body):
        """Return an error code or None."""
        canonical_target = format_target(request.path, request.query)
        expected = self.server.compute_signature(request.method, canonical_target, request.headers)
        if authorization != expected:
            return "SignatureDoesNotMatch"
        if request.headers["x-amz-content-sha256"] != hashlib.sha256(body).hexdigest():
            self.violations.append(f"wrong SHA-256: {target}")
        md5 = base64.b64encode(hashlib.md5(body).digest()).decode()
        if "delete" in request.query and request.headers.get("content-md5") != md5:
            self.violations.append(f"wrong MD5: {target}")
        return None

    def forward_request(self, request, body):
        query = dict(request.query)
        if self.page_size and "prefix" in query:
            query["max-uploads" if "uploads" in query else "max-keys"] = self.page_size
        headers = {
            name: value
            for name, value in request.headers.items()
            if name.startswith(FORWARDED_HEADER_PREFIXES)
        }
        return self.server.send_request(request.method, request.path, query, body, headers)


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError, ssl.SSLError):  # The client died or refused.
            super().handle()

    def log_message(self, *arguments):
        pass

    def parse_s3_request(self):
        path, _, query = self.path.partition("?")
        names = re.search("SignedHeaders=([^,]*)", self.headers["Authorization"])[1].split(";")
        assert {name.lower() for name in self.headers if name.lower()[:6] == "x-amz-"} <= {*names}
        return Request(
            self.command,
            urllib.parse.unquote(path),
            dict(urllib.parse.parse_qsl(query, keep_blank_values=True)),
            {name: self.headers[name] for name in names},
        )

    def send_s3_response(self, status, headers, body, is_cut=False):
        self.send_response(status)
        for name, value in headers:
            if name.lower() in ("etag", "content-range") or name.lower().startswith("x-amz-meta-"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body[: len(body) // 2] if is_cut else body)
        self.close_connection = is_cut

    def handle_s3_request(self):
        proxy, request = self.server.proxy, self.parse_s3_request()
        proxy.requests.append(request)
        fault = proxy.choose_fault(request)
        size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(size // 2 if fault == "cut_request" else size)
        self.close_connection = True
        if fault == "cut_request" or len(body) < size:
            return
        if code := proxy.check_request(request, self.path, self.headers["Authorization"], body):
            # Some servers quote the request.
            fault = 403, format_error(code, str(request.headers))
        if isinstance(fault, tuple):
            self.send_s3_response(fault[0], [], fault[1])
            return
        response = proxy.forward_request(request, body)
        if fault != "lose_response":
            self.send_s3_response(*response, is_cut=fault == "cut_response")

    do_GET = do_PUT = do_POST = do_DELETE = handle_s3_request  # noqa: N815


class ProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128


@contextlib.contextmanager
def run_s3_proxy(server, identity_path=None):
    """With identity_path, a certificate and its key, the proxy serves HTTPS."""
    with ProxyServer(("127.0.0.1", 0), RequestHandler) as listener:
        listener.proxy = proxy = S3Proxy(server)
        proxy.url = f"{'https' if identity_path else 'http'}://127.0.0.1:{listener.server_port}"
        if identity_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(identity_path)
            listener.socket = context.wrap_socket(
                listener.socket, server_side=True, do_handshake_on_connect=False
            )
        thread = threading.Thread(target=listener.serve_forever, args=(0.01,))
        thread.start()
        try:
            yield proxy
        finally:
            listener.shutdown()
            thread.join()
    assert proxy.violations == []
