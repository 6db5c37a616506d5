"""Open bugs that only a seed of the simulator shows: see docs/known-issues.md."""

import subprocess

from harness.commands import REPOSITORY_ROOT
from harness.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the cause is unknown; a change of timing can make this seed miss it")
def test_restarted_node_keeps_no_second_copy_of_a_quarantined_part():
    command = [REPOSITORY_ROOT / "build/waybill_simulator", "--seed=203366", "--seeds=1"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    with expect_known_issue():
        assert "keeps the uncommitted part" not in result.stdout + result.stderr
    assert result.returncode == 0, result.stdout
