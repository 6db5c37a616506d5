"""ext4 file systems on disks that lose their unflushed writes when the power is cut.

    ext4 -> loop device -> waybill_volatile_disk (FUSE; a write cache) -> sparse image file

A power loss kills waybill_volatile_disk. The images then hold what the kernel had flushed, and
every later request fails, so neither the page cache nor an O_DIRECT write can reach them.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from harness.commands import BINARY_PATH, run_tool
from harness.waiting import wait_until

VOLATILE_DISK_PATH = BINARY_PATH.with_name("waybill_volatile_disk")
REQUIRED_DEVICES = ("/dev/fuse", "/dev/loop-control")
IMAGE_BYTES = 4 << 30
SECTOR_BYTES = 4096
JOURNAL_MIB = 16


def find_skip_reason() -> str | None:
    """Return why this machine cannot mount the disks, or None."""
    if os.geteuid() != 0:
        return "mounting loop devices needs root"
    return next(
        (f"{path} is missing" for path in REQUIRED_DEVICES if not Path(path).exists()), None
    )


def unmount_when_unused(mount_point):
    """A killed process, or a loop device that is detaching, holds its files for a moment."""
    command_line = ["umount", "--no-canonicalize", "--internal-only", mount_point]
    wait_until(
        lambda: subprocess.run(command_line, capture_output=True).returncode == 0,
        f"unmounting {mount_point}",
    )


@contextlib.contextmanager
def mount_file_system(mount_point, size_bytes, *mkfs_flags):
    """Create mount_point, and mount an empty ext4 file system without reserved blocks on it."""
    image_path = mount_point.with_suffix(".img")
    mount_point.mkdir(parents=True)
    with image_path.open("xb") as image:
        image.truncate(size_bytes)
    run_tool("mkfs.ext4", "-q", "-b", SECTOR_BYTES, "-m", 0, *mkfs_flags, image_path)
    run_tool("mount", "-t", "ext4", "-o", "loop", image_path, mount_point)
    image_path.unlink()
    try:
        yield
    finally:
        unmount_when_unused(mount_point)


class DiskSet:
    """One disk for each mount point. All of them share one power supply."""

    def __init__(self, directory, mount_points):
        self.image_directory = directory / "images"
        self.device_directory = directory / "devices"
        self.mount_points = {f"disk-{index}": path for index, path in enumerate(mount_points)}
        self.cache_process = None
        self.mounts = contextlib.ExitStack()

    def create_images(self):
        for directory in (self.image_directory, self.device_directory, *self.mount_points.values()):
            directory.mkdir(parents=True)
        for name in self.mount_points:
            with (self.image_directory / name).open("xb") as image:
                image.truncate(IMAGE_BYTES)
            run_tool(
                *("mkfs.ext4", "-q", "-b", SECTOR_BYTES, "-J", f"size={JOURNAL_MIB}"),
                *("-E", "assume_storage_prezeroed=1", image.name),
            )

    def power_on(self, early_write_probability=0.0, seed=0):
        """Mount every disk. Each written sector is persisted at once with the given probability."""
        self.cache_process = subprocess.Popen(
            [
                VOLATILE_DISK_PATH,
                f"--images={self.image_directory}",
                f"--mount-point={self.device_directory}",
                f"--early-write-probability={early_write_probability}",
                f"--seed={seed}",
            ],
            start_new_session=True,  # On Ctrl-C it must stay until its users have been unmounted.
        )
        wait_until(
            lambda: self.device_directory.is_mount() or self.cache_process.poll() is not None,
            f"mounting {self.device_directory}",
        )
        assert self.cache_process.poll() is None, f"{VOLATILE_DISK_PATH} could not mount"
        self.mounts.callback(unmount_when_unused, self.device_directory)
        for name, mount_point in self.mount_points.items():
            self.mount_disk(self.device_directory / name, mount_point)

    def mount_disk(self, disk_path, mount_point):
        device = run_tool(
            "losetup", "--find", "--show", "--sector-size", SECTOR_BYTES, disk_path
        ).strip()
        try:
            run_tool("mount", "-t", "ext4", "-o", "errors=remount-ro", device, mount_point)
            self.mounts.callback(unmount_when_unused, mount_point)
        finally:
            # The kernel defers this until the unmount, so the device is never named again.
            run_tool("losetup", "--detach", device)

    def set_delays(
        self, mount_point: Path, flush_seconds: float = 0, sector_seconds: float = 0
    ) -> None:
        """Slow down each flush and each written sector of one disk. Zero restores its speed."""
        [name] = (name for name, path in self.mount_points.items() if path == mount_point)
        for kind, seconds in (("flush", flush_seconds), ("sector", sector_seconds)):
            value = str(round(seconds * 1e6)).encode()
            os.setxattr(self.device_directory / name, f"user.{kind}_delay_us", value)

    def cut_power(self, pids=()):
        """Freeze the processes, drop every write cache, kill the processes and unmount."""
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        if self.cache_process:
            self.cache_process.kill()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        if self.cache_process:
            self.cache_process.wait()
        self.mounts.close()


@contextlib.contextmanager
def mount_disks(directory, mount_points):
    """Yield a powered DiskSet with empty file systems. Afterwards, unmount and delete it."""
    disks = DiskSet(directory, mount_points)
    try:
        disks.create_images()
        disks.power_on()
        yield disks
    finally:
        disks.cut_power()
        for image_path in disks.image_directory.iterdir():
            image_path.unlink()
