"""Port ranges that concurrent test processes never share."""

import contextlib
import random
import socket
from collections.abc import Iterator

RANGE_SIZE = 100
# Below the ephemeral ports, and outside the default ports of `local up` and `demo`.
BASE_PORTS = [*range(16000, 20000, RANGE_SIZE), *range(24000, 28000, RANGE_SIZE)]
LARGE_RANGE_SIZE = 500
LARGE_BASE_PORTS = list(range(28000, 32500, LARGE_RANGE_SIZE))


def listen_on_port(port):
    return socket.create_server(("127.0.0.1", port))


def is_port_free(port):
    try:
        listen_on_port(port).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_ports(is_large: bool = False) -> Iterator[int]:
    """Yield the first port of a free range. A listener on its last port is the lock."""
    range_size = LARGE_RANGE_SIZE if is_large else RANGE_SIZE
    base_ports = LARGE_BASE_PORTS if is_large else BASE_PORTS
    for base_port in random.sample(base_ports, len(base_ports)):
        lock_port = base_port + range_size - 1
        try:
            lock = listen_on_port(lock_port)
        except OSError:
            continue
        with lock:
            if all(map(is_port_free, range(base_port, lock_port))):
                yield base_port
                return
    raise RuntimeError(f"no range of {range_size} ports is free")
