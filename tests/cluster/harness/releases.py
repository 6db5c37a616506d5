"""The binaries of earlier releases, which `./waybill test` builds from tests/releases.txt."""

from pathlib import Path

from harness.commands import REPOSITORY_ROOT


def get_release_binary(cluster_version: int) -> Path:
    path = REPOSITORY_ROOT / f"build/releases/{cluster_version}/waybill"
    if not path.is_file():
        raise FileNotFoundError(f"{path} is missing; `./waybill test` builds it")
    return path
