"""A TCP relay that can damage or cut its first connection."""

import contextlib
import socket
import threading
import urllib.parse


def shut_down_socket(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def copy_bytes(source, destination, transform):
    """transform(offset, data) returns the bytes to pass on, or nothing to close."""
    offset = 0
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and (output := transform(offset, data)):
            destination.sendall(output)
            offset += len(data)
    shut_down_socket(destination)


def keep_bytes(_offset, data):
    return data


def flip_bit(offset, data, damaged_offset=20_000):
    """The default damaged_offset is after the handshake."""
    index = damaged_offset - offset
    if not 0 <= index < len(data):
        return data
    return data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]


@contextlib.contextmanager
def relay_connections(url, transform_request=keep_bytes, transform_reply=keep_bytes, port=0):
    """Yield the URL of a relay to url, which applies the transforms to its first connection."""
    address = urllib.parse.urlsplit(url)

    def accept_connections(listener, sockets):
        transforms = transform_request, transform_reply
        with contextlib.suppress(OSError):
            while True:
                client = sockets.enter_context(listener.accept()[0])
                sockets.callback(shut_down_socket, client)  # A close does not end a blocked recv.
                node = sockets.enter_context(
                    socket.create_connection((address.hostname, address.port))
                )
                for arguments in (client, node, transforms[0]), (node, client, transforms[1]):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()
                transforms = keep_bytes, keep_bytes

    with socket.create_server(("127.0.0.1", port)) as listener, contextlib.ExitStack() as sockets:
        thread = threading.Thread(target=accept_connections, args=(listener, sockets))
        thread.start()
        try:
            yield f"{address.scheme}://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()
