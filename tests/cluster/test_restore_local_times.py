"""A restore does not duplicate the local times that its target has converted with other tzdata."""

from harness.backups import get_failure
from harness.cluster import reserve_cluster
from harness.local_times import count_shipment_events, create_other_tzdata, save_times
from harness.operations import run_operation
from harness.time_zones import SUMMER_TIME, WINTER_TIME


def test_restore_after_a_resend_with_other_tzdata_stores_a_local_time_once(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "resent", WINTER_TIME, SUMMER_TIME)
    save_times(new_cluster, "hourly", SUMMER_TIME, SUMMER_TIME.replace("T00", "T01"))
    run_operation(new_cluster, "backup", tmp_path / "backups")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1, environment=create_other_tzdata(tmp_path))
        save_times(target, "resent", WINTER_TIME, SUMMER_TIME)
        for _ in range(2):
            error = get_failure(target, "restore", tmp_path / "backups")
            assert error.startswith("1 events were omitted") and "other tzdata" in error
            assert count_shipment_events(target, "resent") == 2
            assert count_shipment_events(target, "hourly") == 2


def test_restore_keeps_both_events_of_a_repeated_local_time(new_cluster, tmp_path):
    adjacent_times = "2025-10-25T12:00:00", "2025-10-26T12:00:00"  # They record both offsets.
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "a", *adjacent_times, "2025-10-26T02:30:00+02:00")
    run_operation(new_cluster, "backup", tmp_path / "backups")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        save_times(target, "a", *adjacent_times, "2025-10-26T02:30:00+01:00")
        run_operation(target, "restore", tmp_path / "backups")
        assert count_shipment_events(target, "a") == 4


def test_backup_that_records_both_offsets_omits_no_event(new_cluster, tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1, environment=create_other_tzdata(tmp_path))
        save_times(source, "a", SUMMER_TIME)
        run_operation(source, "backup", tmp_path / "foreign")
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "b", SUMMER_TIME)
    run_operation(new_cluster, "restore", tmp_path / "foreign")
    save_times(new_cluster, "hourly", "2026-08-01T10:00:00Z")
    run_operation(new_cluster, "backup", tmp_path / "own")
    save_times(new_cluster, "hourly", "2026-08-01T11:00:00Z")
    assert run_operation(new_cluster, "restore", tmp_path / "own")["restore"]["duplicates"] == 3
