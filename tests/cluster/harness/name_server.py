"""A mock DNS server on loopback, for processes in private network and mount namespaces."""

import contextlib
import socket
import socketserver
import struct
import threading
import time

DNS_HEADER_SIZE = 12
ADDRESS_RECORD_TYPE = 1


class QueryHandler(socketserver.BaseRequestHandler):
    def handle(self):
        query, server_socket = self.request
        name_end = query.index(0, DNS_HEADER_SIZE) + 1
        [record_type] = struct.unpack_from("!H", query, name_end)
        addresses = self.server.addresses if record_type == ADDRESS_RECORD_TYPE else []
        response = query[:2] + struct.pack("!5H", 0x8180, 1, len(addresses), 0, 0)
        response += query[DNS_HEADER_SIZE : name_end + 4]
        for address in addresses:
            response += struct.pack("!3HIH", 0xC000 + DNS_HEADER_SIZE, record_type, 1, 0, 4)
            response += socket.inet_aton(address)
        time.sleep(self.server.delay_seconds)
        server_socket.sendto(response, self.client_address)


@contextlib.contextmanager
def serve_names(directory, addresses, delay_seconds):
    """Resolve every name to addresses. Yield the prefix of a command line that uses this server.

    The caller must be in a private network namespace.
    """
    config_path = directory / "resolv.conf"
    config_path.write_text("nameserver 127.0.0.1\noptions timeout:30\n")
    with socketserver.ThreadingUDPServer(("127.0.0.1", 53), QueryHandler) as server:
        server.addresses, server.delay_seconds = addresses, delay_seconds
        threading.Thread(target=server.serve_forever).start()
        try:
            script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
            yield ["unshare", "--mount", "sh", "-c", script, config_path]
        finally:
            server.shutdown()
