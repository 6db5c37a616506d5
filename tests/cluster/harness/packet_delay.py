"""A program that returns each packet of a TUN device to the kernel after a delay.

It replaces netem, which some kernels lack. Arguments: the device's name, and the delay in seconds.
"""

import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
LOOPBACK_HEADER = bytes(12) + b"\x08\x00"  # The device's own IPv6 packets lack it.


def relay_packets(device_name: str, delay_seconds: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", device_name.encode(), IFF_TUN_WITHOUT_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    print("ready", flush=True)
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_seconds = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout_seconds)[0]:
            packet = os.read(descriptor, 1 << 17)
            if packet.startswith(LOOPBACK_HEADER):
                queue.append((time.monotonic() + delay_seconds, packet[len(LOOPBACK_HEADER) :]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


if __name__ == "__main__":
    relay_packets(sys.argv[1], float(sys.argv[2]))
