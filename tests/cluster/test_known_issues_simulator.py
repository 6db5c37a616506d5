"""Open bugs that only a seed of the simulator shows. See README.md."""

import subprocess

from harness.commands import REPOSITORY_ROOT
from harness.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the cause is unknown; any change of timing may hide it in this seed")
def test_restarted_node_deletes_a_retired_part():
    command = [REPOSITORY_ROOT / "build/waybill_simulator", "--seed", "5002329"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0 or "keeps the retired part" in result.stdout + result.stderr
    with expect_known_issue():
        assert result.returncode == 0
