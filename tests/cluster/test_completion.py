"""The completion scripts, typed into interactive shells."""

import os
import pty
import subprocess

import pytest

from harness.commands import run_waybill
from harness.waiting import TIMEOUT_SECONDS

SHELL_COMMANDS = {
    "bash": ["bash", "--norc", "-i"],
    "zsh": ["zsh", "-f", "-i"],
    "fish": ["fish", "--no-config", "-i"],
}
ZSH_SETUP = "autoload -U compinit; compinit -u -D\n"
COMPLETIONS = {
    "loc\t": "local",
    "local add\t": "local add-node",
    "node safe\t": "node safe-to-stop",
    "node --data\t": "node --data-dir",
    "get S1 --cons\t": "get S1 --consistency",
    "get S1 --consistency str\t": "get S1 --consistency strong",
    "get S1 --consistency=str\t": "get S1 --consistency=strong",
    "get --json --ord\td\t": "get --json --order desc",
    "settings set rebu\t": "settings set rebuild_delay",
    "ingest 202\t": "ingest 2026.ndjson",
    "status --api-key-file 202\t": "status --api-key-file 2026.ndjson",
    "local 202\t": "local 202",
}


@pytest.mark.parametrize("shell", SHELL_COMMANDS)
def test_completes_commands_flags_choices_and_files(shell, tmp_path):
    (tmp_path / "script").write_text(run_waybill("completion", shell).stdout)
    (tmp_path / "2026.ndjson").touch()
    recorder_path = tmp_path / "bin/waybill"
    recorder_path.parent.mkdir()
    recorder_path.write_text('#!/bin/sh\necho "$@" >>lines\n')
    recorder_path.chmod(0o755)
    keystrokes = (ZSH_SETUP if shell == "zsh" else "") + "source ./script\n"
    keystrokes += "".join(f"waybill {typed}\n" for typed in COMPLETIONS) + "exit\n"

    controller, terminal = pty.openpty()
    os.write(controller, keystrokes.encode())
    with subprocess.Popen(["cat"], stdin=controller, stdout=subprocess.DEVNULL) as output_reader:
        try:
            subprocess.run(
                ["setsid", "--ctty", "--wait", *SHELL_COMMANDS[shell]],
                stdin=terminal,
                stdout=terminal,
                stderr=terminal,
                cwd=tmp_path,
                env={"PATH": f"{tmp_path}/bin:/usr/bin:/bin", "HOME": tmp_path, "TERM": "xterm"},
                timeout=TIMEOUT_SECONDS,
            )
        finally:
            output_reader.kill()
            os.close(controller)
            os.close(terminal)
    assert (tmp_path / "lines").read_text().splitlines() == list(COMPLETIONS.values())
