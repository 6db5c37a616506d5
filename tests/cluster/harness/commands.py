"""Runs the waybill binary and other programs."""

import atexit
import contextlib
import json
import os
import pty
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness.waiting import TIMEOUT_SECONDS

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
BINARY_PATH = Path(os.environ.get("WAYBILL_BINARY", REPOSITORY_ROOT / "build/waybill")).resolve()
COMMAND_TIMEOUT_SECONDS = 2 * TIMEOUT_SECONDS
CLUSTER_VARIABLES = ("WAYBILL_ENDPOINT", "WAYBILL_API_KEY", "WAYBILL_CA_FILE")

# A failed ingest of a pipe would leave files in the working directory.
os.environ["WAYBILL_UNSENT_DIR"] = tempfile.mkdtemp(prefix="waybill-tests-unsent-")
atexit.register(shutil.rmtree, os.environ["WAYBILL_UNSENT_DIR"], ignore_errors=True)


def build_environment(overrides):
    """Return the environment without the variables that may belong to a real cluster."""
    inherited = {name: value for name, value in os.environ.items() if name not in CLUSTER_VARIABLES}
    return inherited | {name: str(value) for name, value in (overrides or {}).items()}


def run_tool(*arguments, input_text=None, **options):
    """Return the standard output of a program that must succeed. options go to subprocess.run."""
    result = subprocess.run(
        list(map(str, arguments)),
        input=input_text,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
        **options,
    )
    assert result.returncode == 0, (
        f"{arguments} exited with {result.returncode}:\n{result.stderr}\n{result.stdout}"
    )
    return result.stdout


def run_waybill(
    *arguments,
    expected_exit_code=0,
    input_text="",
    environment=None,
    group_id=None,
    timeout_seconds=COMMAND_TIMEOUT_SECONDS,
):
    result = subprocess.run(
        [BINARY_PATH, *map(str, arguments)],
        input=input_text,
        capture_output=True,
        encoding="utf-8",
        env=build_environment(environment),
        timeout=timeout_seconds,
        group=group_id,
    )
    assert expected_exit_code in (None, result.returncode), (
        f"waybill {arguments} exited with {result.returncode}, expected {expected_exit_code}:\n"
        f"{result.stderr[-4000:]}\n{result.stdout[-4000:]}"
    )
    return result


def run_waybill_json(*arguments: object, **options: Any) -> Any:
    return json.loads(run_waybill(*arguments, "--json", **options).stdout)


def run_on_terminal(*arguments, input_text="", expected_exit_code=0):
    """Return what a command prints on a pseudo-terminal, whose buffer must hold all of it."""
    controller, terminal = pty.openpty()
    output = b""
    with open(controller, "r+b", buffering=0) as file:
        file.write(input_text.encode())
        with open(terminal, "r+b", buffering=0):
            exit_code = subprocess.call(
                [BINARY_PATH, *map(str, arguments)],
                stdin=terminal,
                stdout=terminal,
                stderr=terminal,
                env=build_environment(None),
                timeout=COMMAND_TIMEOUT_SECONDS,
            )
        with contextlib.suppress(OSError):  # EIO marks the end.
            while chunk := file.read(4096):
                output += chunk
    assert exit_code == expected_exit_code, output.decode()
    return output.decode()


class BackgroundCommand:
    """A running waybill command whose output goes to files."""

    def __init__(self, process: Any, stdout_path: Path, stderr_path: Path) -> None:
        self.process = process
        self.stdout_path = stdout_path
        self.stderr_path = stderr_path

    def read_stdout(self) -> str:
        return self.stdout_path.read_text()

    def read_stderr(self) -> str:
        return self.stderr_path.read_text()

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait_for_exit(self, expected_exit_code: int = 0) -> None:
        exit_code = self.process.wait(COMMAND_TIMEOUT_SECONDS)
        assert exit_code == expected_exit_code, (
            f"{self.process.args} exited with {exit_code}, expected {expected_exit_code}:\n"
            f"{self.read_stderr()[-4000:]}\n{self.read_stdout()[-4000:]}"
        )


@contextlib.contextmanager
def start_command(output_prefix, command_line, environment=None):
    """Yield a BackgroundCommand, and kill its process afterwards."""
    stdout_path, stderr_path = Path(f"{output_prefix}.stdout"), Path(f"{output_prefix}.stderr")
    with (
        stdout_path.open("w") as stdout,
        stderr_path.open("w") as stderr,
        subprocess.Popen(
            list(map(str, command_line)),
            stdin=subprocess.PIPE,
            stdout=stdout,
            stderr=stderr,
            env=build_environment(environment),
        ) as process,
    ):
        try:
            yield BackgroundCommand(process, stdout_path, stderr_path)
        finally:
            process.kill()


def start_waybill(
    output_prefix: Path, *arguments: object, environment: dict[str, Any] | None = None
) -> contextlib.AbstractContextManager[BackgroundCommand]:
    return start_command(output_prefix, [BINARY_PATH, *arguments], environment)
