"""A scripted HTTP server, for responses that a real cluster cannot produce on demand."""

import contextlib
import http.server
import threading


@contextlib.contextmanager
def serve_responses(handle_request):
    """Yield a URL. handle_request(target, body) returns a raw response, whole or in chunks."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def send_scripted_response(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = handle_request(self.path, body)
            self.wfile.writelines([response] if isinstance(response, bytes) else response)

        do_GET = do_POST = send_scripted_response  # noqa: N815

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        thread = threading.Thread(target=server.serve_forever, args=(0.01,))
        thread.start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
            thread.join()


def format_response(body, status_code=200, missing_byte_count=0):
    """Return a response that ends missing_byte_count bytes before its declared length."""
    length = len(body.encode()) + missing_byte_count
    header = f"HTTP/1.1 {status_code} -\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n"
    return (header + body).encode()
