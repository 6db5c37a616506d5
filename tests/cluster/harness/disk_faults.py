"""Damages, replaces and inspects data directories."""

import hashlib
import os
import re
import shutil
import subprocess
from pathlib import Path

SERIAL_PATTERN = re.compile(rb'"serial":(\d+)')


def flip_bit(path, offset):
    """Invert one bit in place, so that a process that has the file open sees the change."""
    assert path.stat().st_nlink == 1, f"{path} is a hard link that another replica may share"
    with path.open("r+b") as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def truncate_file(path, size_bytes):
    assert path.stat().st_nlink == 1, f"{path} is a hard link that another replica may share"
    os.truncate(path, size_bytes)


def wipe_directory(directory):
    shutil.rmtree(directory)
    directory.mkdir()


def copy_directory(source_directory, target_directory):
    """Replace target_directory. Preallocated files, such as etcd's log, are copied as sparse."""
    shutil.rmtree(target_directory, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source_directory, target_directory], check=True)


def digest_file(file):
    return hashlib.file_digest(file, "sha256").hexdigest()


def compute_digest(path):
    with path.open("rb") as file:
        return digest_file(file)


def describe_directory(directory):
    """Return a value that changes if anything in directory is created, removed or written."""
    return {
        str(path.relative_to(directory)): (
            path.stat().st_ctime_ns,
            compute_digest(path) if path.is_file() else None,
        )
        for path in [directory, *directory.rglob("*")]
    }


def list_part_files(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("parts/*.part"))


def list_segment_files(data_directory):
    return sorted(data_directory.glob("segments/*.segment"))


def read_quarantine_digests(data_directory):
    """Return the content digest of each quarantine entry, by file name."""
    return {path.name: compute_digest(path) for path in data_directory.glob("quarantine/*.data")}


def read_stored_serials(data_directory):
    """Return the serials of the recorded load's events in the uncompressed parts of a node.

    The node must be stopped or paused.
    """
    paths = list_segment_files(data_directory) + list_part_files(data_directory)
    return {int(serial) for path in paths for serial in SERIAL_PATTERN.findall(path.read_bytes())}
