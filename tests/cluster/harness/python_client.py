"""The Python client: importable from its sources, and installable as a user does it."""

import shutil
import sys

import pytest

from harness.commands import REPOSITORY_ROOT, run_tool

CLIENT_DIRECTORY = REPOSITORY_ROOT / "clients/python"
# `./waybill test` creates it, with pyarrow and DuckDB, which Debian lacks.
DATA_PYTHON_PATH = REPOSITORY_ROOT / "build/python/bin/python"
needs_data_python = pytest.mark.skipif(
    not DATA_PYTHON_PATH.exists(), reason=f"{DATA_PYTHON_PATH} is missing"
)

sys.path.insert(0, str(CLIENT_DIRECTORY / "src"))
import waybill  # noqa: E402

__all__ = ["waybill"]


def install_client(directory):
    """Install from a git URL into a new environment, offline. Return its bin directory."""
    repository, environment = directory / "repository", directory / "environment"
    shutil.copytree(CLIENT_DIRECTORY, repository / "clients/python")
    identity = "-c", "user.name=Test", "-c", "user.email=test@example.com"
    for arguments in ("init",), ("add", "."), (*identity, "commit", "-m", "Add the client"):
        run_tool("git", *arguments, cwd=repository)
    run_tool(DATA_PYTHON_PATH, "-m", "venv", "--system-site-packages", "--without-pip", environment)
    run_tool(
        *(environment / "bin/python", "-m", "pip", "install", "--no-index", "--no-build-isolation"),
        f"waybill[parquet] @ git+{repository.as_uri()}#subdirectory=clients/python",
    )
    return environment / "bin"
