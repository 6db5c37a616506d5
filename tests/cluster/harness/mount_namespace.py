"""Keeps a test process's mounts out of the mount namespaces that other processes create."""

import ctypes
import os

from harness.commands import run_tool

CLONE_NEWNS = 0x00020000


def enter_mount_namespace() -> None:
    """Give this thread, and those that it starts, private mounts. Without root, nothing mounts.

    A new namespace holds a copy of each mount that its creator sees, and a file system with such a
    copy keeps its loop device after an unmount.
    """
    if os.geteuid() != 0:
        return
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_tool("mount", "--make-rprivate", "/")
