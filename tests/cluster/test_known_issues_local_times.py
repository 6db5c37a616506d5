"""Open bugs in restores of local times. The README lists them."""

from harness.cluster import reserve_cluster
from harness.known_issues import mark_known_issue
from harness.local_times import count_shipment_events, create_other_tzdata, save_times
from harness.operations import run_operation
from harness.time_zones import SUMMER_TIME


@mark_known_issue("a row does not show that its time was a local one")
def test_restore_after_a_resend_with_other_tzdata_stores_a_series_once(new_cluster, tmp_path):
    times = SUMMER_TIME, SUMMER_TIME.replace("T00", "T01")
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "hourly", *times)
    run_operation(new_cluster, "backup", tmp_path / "backups")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1, environment=create_other_tzdata(tmp_path))
        save_times(target, "hourly", *times)
        target.run_command("restore", tmp_path / "backups", "--wait", expected_exit_code=None)
        assert count_shipment_events(target, "hourly") == 2


def create_backup_with_other_tzdata(tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1, environment=create_other_tzdata(tmp_path))
        save_times(source, "resent", SUMMER_TIME)
        run_operation(source, "backup", tmp_path / "foreign")
    return tmp_path / "foreign"


@mark_known_issue("ListTimeShifts skips an offset of the cluster that the backup records too")
def test_backup_that_records_both_offsets_stores_a_resent_local_time_once(new_cluster, tmp_path):
    foreign_directory = create_backup_with_other_tzdata(tmp_path)
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "other", SUMMER_TIME)
    run_operation(new_cluster, "restore", foreign_directory)
    run_operation(new_cluster, "backup", tmp_path / "backups")
    new_cluster.run_command("local", "down")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        save_times(target, "resent", SUMMER_TIME)
        target.run_command("restore", tmp_path / "backups", "--wait", expected_exit_code=None)
        assert count_shipment_events(target, "resent") == 1


@mark_known_issue("RemoveShiftedRows counts a row as omitted although it is stored unshifted")
def test_own_backup_from_before_a_restore_with_other_tzdata_omits_no_event(new_cluster, tmp_path):
    foreign_directory = create_backup_with_other_tzdata(tmp_path)
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "other", SUMMER_TIME)
    save_times(new_cluster, "hourly", "2026-08-01T10:00:00Z")
    run_operation(new_cluster, "backup", tmp_path / "own")
    run_operation(new_cluster, "restore", foreign_directory)
    save_times(new_cluster, "hourly", "2026-08-01T11:00:00Z")
    result = new_cluster.run_command("restore", tmp_path / "own", "--wait", expected_exit_code=None)
    assert result.returncode == 0, result.stderr
