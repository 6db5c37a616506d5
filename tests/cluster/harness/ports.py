"""Port ranges that concurrent test processes never share."""

import contextlib
import random
import socket

RANGE_SIZE = 100
# Below the ephemeral ports, and outside the default ports of `local up` and `demo`.
BASE_PORTS = [*range(16000, 20000, RANGE_SIZE), *range(24000, 28000, RANGE_SIZE)]


def listen_on_port(port):
    return socket.create_server(("127.0.0.1", port))


def is_port_free(port):
    try:
        listen_on_port(port).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_ports():
    """Yield the first of RANGE_SIZE - 1 free ports. A listener on the last port is the lock."""
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        lock_port = base_port + RANGE_SIZE - 1
        try:
            lock = listen_on_port(lock_port)
        except OSError:
            continue
        with lock:
            if all(map(is_port_free, range(base_port, lock_port))):
                yield base_port
                return
    raise RuntimeError(f"no range of {RANGE_SIZE} ports is free")
