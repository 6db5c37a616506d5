"""Open bugs in availability and in the status. The README's known issues describe each."""

import pytest

from harness.browser import start_browser
from harness.commands import run_waybill_json
from harness.operations import (
    run_operation,
)

pytestmark = pytest.mark.xfail(reason="a known issue", strict=False, raises=AssertionError)

TIMEOUT_SECONDS = 5


def test_page_does_not_show_a_deleted_backup(cluster, tmp_path):
    directory = tmp_path / "backups"
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    run_waybill_json("backup", "delete", directory, name)
    with start_browser() as browser:
        browser.open_page(cluster.get_api().url)
        browser.wait_for_text("#panels", "Last backup")
        assert f"in {directory}" not in browser.get_text("#panels")
