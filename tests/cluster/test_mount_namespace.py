"""The disks of the fault tests are independent of other processes' mount namespaces."""

import os
import subprocess

import pytest

from harness.power_loss import find_skip_reason, mount_disks


@pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))
def test_power_loss_ignores_a_mount_namespace_of_another_process(tmp_path):
    command_line = [
        *("nsenter", "--mount", f"--target={os.getppid()}"),
        *("unshare", "--mount", "sh", "-c", "echo started; cat"),
    ]
    with (
        mount_disks(tmp_path / "disks", [tmp_path / "mount"]) as disks,
        subprocess.Popen(command_line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process,
    ):
        assert process.stdout.readline() == b"started\n"
        disks.cut_power()
        assert not any(disks.device_directory.iterdir())
