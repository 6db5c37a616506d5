"""The operator page's "Last backup" follows the backup directory."""

from harness.backups import get_failure
from harness.browser import start_browser
from harness.commands import run_waybill_json
from harness.operations import run_operation


def test_page_does_not_show_a_deleted_backup(cluster, tmp_path):
    directories = [tmp_path / "first", tmp_path / "second"]
    names = [run_operation(cluster, "backup", path)["backup"]["name"] for path in directories]
    with start_browser() as browser:
        browser.open_page(cluster.get_api().url)
        browser.wait_for_text("#panels", f"in {directories[1]}")
        run_waybill_json("backup", "delete", directories[1], names[1])
        browser.wait_for_text("#panels", f"in {directories[0]}")
        run_waybill_json("backup", "delete", directories[0], names[0])
        browser.wait_for_text("#panels", "not found")
        assert f"in {directories[0]}" not in browser.get_text("#panels")


def test_page_shows_an_older_backup_behind_five_deleted_ones(cluster, tmp_path):
    run_operation(cluster, "backup", tmp_path / "kept")
    for index in range(5):
        directory = tmp_path / f"deleted-{index}"
        name = run_operation(cluster, "backup", directory)["backup"]["name"]
        run_waybill_json("backup", "delete", directory, name)
    with start_browser() as browser:
        browser.open_page(cluster.get_api().url)
        browser.wait_for_text("#lifetime", f"in {tmp_path / 'kept'}")


def test_page_data_keeps_the_last_failed_operation(cluster, tmp_path):
    (tmp_path / "foreign").mkdir()
    (tmp_path / "foreign/file").write_text("not a backup")
    error = get_failure(cluster, "backup", tmp_path / "foreign")
    for _ in range(5):
        run_operation(cluster, "backup", tmp_path / "backups")
    status = cluster.get_api().get_response("/v1/cluster", history=0).parse_json()
    operations = status["finished_operations"]
    assert [entry["error"] for entry in operations if entry["state"] == "failed"] == [error]
