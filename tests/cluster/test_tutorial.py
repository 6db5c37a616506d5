"""Runs the commands of docs/tutorial.md, and looks for the output that it shows."""

import os

from harness.commands import BINARY_PATH, REPOSITORY_ROOT, build_environment, run_tool
from harness.manual import read_code_blocks
from harness.python_client import install_client, needs_data_python


@needs_data_python
def test_tutorial(new_cluster, tmp_path):
    (tmp_path / "waybill").symlink_to(BINARY_PATH)
    (tmp_path / "packaging").symlink_to(REPOSITORY_ROOT / "packaging")
    script = (
        read_code_blocks("tutorial.md", "sh")
        .replace("20000", str(new_cluster.base_port))
        .replace("/tmp/waybill-tutorial", str(new_cluster.directory))
    )
    environment = build_environment({"PATH": f"{install_client(tmp_path)}:{os.environ['PATH']}"})
    output = run_tool("bash", "-eu", "-c", script, cwd=tmp_path, env=environment)
    expected_lines = read_code_blocks("tutorial.md", "text").splitlines()
    assert [line for line in output.splitlines() if line in expected_lines] == expected_lines
