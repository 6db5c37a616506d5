"""Faults of an ext4 file system that the test has mounted. Each is a context manager."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import struct
import threading

from harness.commands import run_tool
from harness.units import MIB

# From linux/fs.h and linux/ext4.h.
FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@contextlib.contextmanager
def open_mount_point(mount_point):
    assert os.path.ismount(mount_point), f"{mount_point} is not a mount point"
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def suspend_writes(mount_point):
    """Block every write, including those of io_uring. A blocked process cannot be killed."""
    with open_mount_point(mount_point) as descriptor:
        fcntl.ioctl(descriptor, FIFREEZE, 0)
        try:
            yield
        finally:
            fcntl.ioctl(descriptor, FITHAW, 0)


@contextlib.contextmanager
def delay_writes(mount_point, delay_seconds=0.2):
    """Suspend the writes for delay_seconds at a time, with intervals of 5 ms."""
    stop_event = threading.Event()

    def run_cycles():
        while not stop_event.wait(0.005):
            with suspend_writes(mount_point):
                stop_event.wait(delay_seconds)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_cycles)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@contextlib.contextmanager
def exhaust_space(mount_point):
    """Keep allocating all free blocks, including those that a server frees."""
    assert os.path.ismount(mount_point), f"{mount_point} is not a mount point"
    stop_event = threading.Event()

    def allocate_blocks(descriptor):
        while not stop_event.wait(0.05):
            for chunk_bytes in (MIB, 4096):
                try:
                    while True:
                        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, chunk_bytes)
                except OSError as error:
                    assert error.errno == errno.ENOSPC

    descriptor = os.open(mount_point, os.O_TMPFILE | os.O_WRONLY)
    with open(descriptor, "wb"), concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(allocate_blocks, descriptor)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@contextlib.contextmanager
def abort_journal(mount_point):
    """Make the file system read-only until it is unmounted, as an I/O error does."""
    assert os.path.ismount(mount_point), f"{mount_point} is not a mount point"
    run_tool("mount", "-o", "remount,abort", mount_point)
    yield


@contextlib.contextmanager
def shut_down_file_system(mount_point):
    """Fail reads and writes with EIO until the file system is unmounted."""
    with open_mount_point(mount_point) as descriptor:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    yield
