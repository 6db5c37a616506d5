"""The binaries of earlier releases. `./waybill test` builds those in tests/releases.txt."""

from pathlib import Path

from harness.commands import REPOSITORY_ROOT

CURRENT_VERSION = 4
# The cluster version of the only release that runs beside the current one.
PREVIOUS_VERSION = CURRENT_VERSION - 1
CURRENT_METADATA_FORMAT = 4
CURRENT_PART_FORMAT = 3
PREVIOUS_PART_FORMAT = 2


def get_release_binary(cluster_version: int) -> Path:
    path = REPOSITORY_ROOT / f"build/releases/{cluster_version}/waybill"
    if not path.is_file():
        raise FileNotFoundError(f"{path} is missing; `./waybill test` builds it")
    return path


def get_previous_binary() -> Path:
    return get_release_binary(PREVIOUS_VERSION)
