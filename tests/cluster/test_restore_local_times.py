"""A restore does not duplicate the local times that its target has converted with other tzdata."""

from harness.api import retry_request
from harness.backups import get_failure
from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.local_times import count_shipment_events, create_other_tzdata, save_times
from harness.operations import run_operation
from harness.time_zones import SUMMER_TIME, WINTER_TIME, ZONE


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
            assert "no event was restored" in error and f"{ZONE} from 2026-" in error
            assert "+120 minutes from UTC in the backup, +60 here" in error
            assert count_shipment_events(target, "resent") == 2
            assert count_shipment_events(target, "hourly") == 0
        run_operation(target, "restore", tmp_path / "backups", "--allow-other-tzdata")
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
    run_operation(new_cluster, "restore", tmp_path / "foreign", "--allow-other-tzdata")
    save_times(new_cluster, "hourly", "2026-08-01T10:00:00Z")
    run_operation(new_cluster, "backup", tmp_path / "own")
    save_times(new_cluster, "hourly", "2026-08-01T11:00:00Z")
    assert run_operation(new_cluster, "restore", tmp_path / "own")["restore"]["duplicates"] == 3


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


def test_backup_that_records_both_offsets_stores_a_resent_local_time_once(new_cluster, tmp_path):
    foreign_directory = create_backup_with_other_tzdata(tmp_path)
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "other", SUMMER_TIME)
    run_operation(new_cluster, "restore", foreign_directory, "--allow-other-tzdata")
    run_operation(new_cluster, "backup", tmp_path / "backups")
    new_cluster.run_command("local", "down")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        save_times(target, "resent", SUMMER_TIME)
        target.run_command("restore", tmp_path / "backups", "--wait", expected_exit_code=None)
        assert count_shipment_events(target, "resent") == 1


def test_own_backup_from_before_a_restore_with_other_tzdata_omits_no_event(new_cluster, tmp_path):
    foreign_directory = create_backup_with_other_tzdata(tmp_path)
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "other", SUMMER_TIME)
    save_times(new_cluster, "hourly", "2026-08-01T10:00:00Z")
    run_operation(new_cluster, "backup", tmp_path / "own")
    run_operation(new_cluster, "restore", foreign_directory, "--allow-other-tzdata")
    save_times(new_cluster, "hourly", "2026-08-01T11:00:00Z")
    result = new_cluster.run_command("restore", tmp_path / "own", "--wait", expected_exit_code=None)
    assert result.returncode == 0, result.stderr


def test_no_period_is_forgotten_among_thousands(new_cluster, tmp_path):
    """ZONE's first period is the farthest from the present. The backup has the packed record."""
    distant_time = "1981-07-15T00:30:00"
    zone_names = "Paris", "Rome", "Madrid", "Vienna", "Warsaw", "Prague", "Zurich", "Brussels"
    zone_names += "Lisbon", "London", "Athens", "Helsinki", "Sofia", "Riga", "Malta", "Budapest"
    new_cluster.bring_up("--shards", 1)
    save_times(new_cluster, "distant", distant_time)
    events = [
        make_event("many") | {"event_time": f"{year}-07-15T12:00:00"} for year in range(1990, 2065)
    ]
    events += [
        event | {"event_time": event["event_time"].replace("-07-", "-01-")} for event in events
    ]
    for name in zone_names:
        new_cluster.get_api().save_events(events, timezone=f"Europe/{name}")
    run_operation(new_cluster, "backup", tmp_path / "backups")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1, environment=create_other_tzdata(tmp_path))
        run_operation(target, "restore", tmp_path / "backups")
        event = make_event("distant") | {"event_time": distant_time}
        response = retry_request(lambda: target.get_api().post_events([event], timezone=ZONE))
        assert "had another UTC offset" in response.parse_error(400)["message"]
