"""Hosts with different tzdata resolve a local time alike, or refuse it."""

import concurrent.futures
import json
import os
import shutil
import unittest.mock

import pytest

from harness import disk_faults, upgrades
from harness.api import retry_request
from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.time_zones import (
    SUMMER_TIME,
    WINTER_TIME,
    ZONE,
    post_local_time,
    retry_other_errors,
)
from harness.waiting import wait_until

FUTURE_SUMMER_TIME = "2099-07-15T00:30:00"


@pytest.fixture
def update_tzdata(cluster, tmp_path):
    """Restarts processes with rules in which ZONE has no summer time."""
    directory = tmp_path / "zoneinfo"
    for name, source_name in (ZONE, "Africa/Lagos"), ("Asia/Tokyo", "Asia/Tokyo"):
        (directory / name).parent.mkdir(parents=True)
        shutil.copy(f"/usr/share/zoneinfo/{source_name}", directory / name)

    def restart_processes(*names):
        for name in names:
            cluster.run_command("local", "stop", name)
            with unittest.mock.patch.dict(os.environ, TZDIR=str(directory)):
                cluster.start_processes(name)
            cluster.wait_until_healthy()

    return restart_processes


def post_query(api, path, query):
    headers = {"Content-Type": "application/json"}
    return retry_other_errors(
        lambda: api.send_request(
            "POST", path, json.dumps(query), headers, timezone=ZONE, consistency="strong"
        )
    )


def query_days(api, **members):
    return post_query(api, "/v1/query", {"group_by": ["day"]} | members)


def assert_refused(response):
    assert "tzdata" in response.parse_error(503)["message"]


def test_a_node_with_other_rules_refuses_only_the_times_that_differ(cluster, update_tzdata):
    update_tzdata("node-1")
    api, updated_api = cluster.get_api("node-0"), cluster.get_api("node-1")
    for time, zone in (WINTER_TIME, ZONE), (SUMMER_TIME, "Asia/Tokyo"), (f"{SUMMER_TIME}Z", ZONE):
        assert post_local_time(api, time, zone).parse_json()["inserted"] == 1
        assert post_local_time(updated_api, time, zone).parse_json()["duplicates"] == 1
    post_local_time(api, SUMMER_TIME).parse_json()
    assert_refused(post_local_time(updated_api, SUMMER_TIME))
    assert api.count_events() == 4

    for path in "/v1/shipments/a/events", "/v1/export":
        assert_refused(updated_api.send_request("GET", path, to=SUMMER_TIME, timezone=ZONE))
        assert updated_api.get_response(path, to=WINTER_TIME, timezone=ZONE).status_code == 200
    for path, query in (
        ("/v1/shipments/latest", {"shipment_ids": ["a"], "to": SUMMER_TIME}),
        ("/v1/query", {"from": SUMMER_TIME}),
        ("/v1/query", {"where": {"event_time": SUMMER_TIME}}),
    ):
        assert_refused(post_query(updated_api, path, query))
    assert_refused(query_days(updated_api))
    assert len(query_days(updated_api, to="2026-02-01T00:00:00").parse_json()["rows"]) == 1


def test_buckets_come_from_replicas_with_the_clusters_rules(cluster, update_tzdata):
    shards = [cluster.list_replica_nodes(index) for index in range(2)]
    api = cluster.get_api(shards[0][0])
    events = [make_event(f"S{index}") | {"event_time": SUMMER_TIME} for index in range(50)]
    api.save_events(events, timezone=ZONE)
    update_tzdata(*shards[1][:2])
    for _ in range(10):
        assert query_days(api).parse_json()["rows"] == [
            {"day": "2026-07-15T00:00:00.000000+02:00", "count": 50}
        ]
    update_tzdata(shards[1][2])
    assert_refused(query_days(api))


def test_new_rules_apply_with_a_majority_of_the_coordinators(cluster, update_tzdata):
    first, second, third = cluster.list_processes("coordinator")
    update_tzdata("node-1", first)
    api, updated_api = cluster.get_api("node-0"), cluster.get_api("node-1")
    post_local_time(api, SUMMER_TIME).parse_json()
    assert_refused(post_local_time(updated_api, SUMMER_TIME))

    update_tzdata(second)
    cluster.run_command("local", "stop", third)
    wait_until(
        lambda: post_local_time(updated_api, FUTURE_SUMMER_TIME).status_code == 200, "the new rules"
    )
    assert "tzdata update" in post_local_time(updated_api, SUMMER_TIME).body.decode()
    wait_until(
        lambda: b"tzdata" in post_local_time(api, SUMMER_TIME).body, "the old rules' refusal"
    )
    api.save_events([make_event("a") | {"event_time": WINTER_TIME}], timezone=ZONE)


def save_local_times(api):
    for time in WINTER_TIME, SUMMER_TIME, FUTURE_SUMMER_TIME:
        assert post_local_time(api, time).parse_json()["inserted"] == 1


def assert_resends_store_nothing(api):
    """For the events of save_local_times, once ZONE has no summer time."""

    def post_event(time, **parameters):
        event = make_event("a") | {"event_time": time}
        return retry_request(lambda: api.post_events([event], timezone=ZONE, **parameters))

    for time in SUMMER_TIME, FUTURE_SUMMER_TIME:
        assert "tzdata update" in post_event(time).parse_error(400)["message"]
        [rejection] = post_event(time, on_invalid="report").parse_json()["rejected"]
        assert rejection["field"] == "event_time"
        post_event(f"{time}+02:00").parse_json()
    post_event(WINTER_TIME).parse_json()
    assert api.count_events() == 3
    for time in f"{SUMMER_TIME}+01:00", "2099-07-15T02:30:00":
        post_event(time).parse_json()
    assert api.count_events() == 5


@pytest.fixture
def updated_environment(tmp_path):
    """Has rules in which ZONE has no summer time."""
    zone_path = tmp_path / "zoneinfo" / ZONE
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    return {"TZDIR": str(tmp_path / "zoneinfo")}


@pytest.mark.parametrize("should_lose_etcd", [False, True])
def test_local_time_is_stored_once_across_a_tzdata_update(
    new_cluster, updated_environment, should_lose_etcd
):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_local_times(cluster.get_api("node-1"))
    cluster.run_command("local", "down")
    if should_lose_etcd:
        for name in cluster.list_processes("etcd"):
            disk_faults.wipe_directory(cluster.get_data_directory(name))
    with unittest.mock.patch.dict(os.environ, updated_environment):
        cluster.start_processes(*cluster.list_processes())
    if should_lose_etcd:
        cluster.run_command("recover")
    cluster.wait_until_healthy()
    assert_resends_store_nothing(cluster.get_api("node-0"))


def test_restored_local_time_is_stored_once(new_cluster, updated_environment, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_local_times(new_cluster.get_api())
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1, environment=updated_environment)
        target.run_command("restore", tmp_path / "backups", "--wait")
        assert_resends_store_nothing(target.get_api())


def test_concurrent_batches_each_record_their_local_times(new_cluster):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()

    def save_year(year):
        times = [f"{year}-{month:02}-15T12:00:00" for month in range(1, 13)]
        api.save_events([make_event("a") | {"event_time": time} for time in times], timezone=ZONE)

    years = range(2050, 2250)  # They need more periods than the record keeps.
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(save_year, years))
    assert api.count_events() == 12 * len(years)


def test_utc_needs_no_zone_file(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, environment={"TZDIR": tmp_path / "absent"})
    api = new_cluster.get_api()
    api.save_events([make_event("a") | {"event_time": "2026-07-15T00:30:00"}], timezone="UTC")
    assert api.get_timeline("a")["events"][0]["event_time"].startswith("2026-07-15T00:30:00")


@pytest.mark.parametrize(
    ("link_type", "first_zone", "second_zone"),
    [
        ("symbolic_link", "Europe/Kiev", "Europe/Kyiv"),
        ("hard_link", "Europe/Kyiv", "Europe/Kiev"),
        ("uninstalled", "Europe/Kiev", "Europe/Kyiv"),
    ],
)
def test_local_time_is_stored_once_across_a_tzdata_update_under_an_alias(
    new_cluster, tmp_path, link_type, first_zone, second_zone
):
    event = make_event("a") | {"event_time": SUMMER_TIME}
    directory = tmp_path / "zoneinfo"
    zone_path = directory / "Europe/Kyiv"
    zone_path.parent.mkdir(parents=True)
    for path in zone_path, zone_path.with_name("Sofia"):
        shutil.copy("/usr/share/zoneinfo/Africa/Johannesburg", path)
    if link_type == "symbolic_link":
        zone_path.with_name("Kiev").symlink_to("Kyiv")
    else:
        (directory / "tzdata.zi").write_text("L Europe/Kyiv Europe/Kiev\n")
    if link_type == "hard_link":
        zone_path.with_name("Kiev").hardlink_to(zone_path)
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events([event], timezone=first_zone)
    with unittest.mock.patch.dict(os.environ, TZDIR=str(directory)):
        upgrades.replace_binary(new_cluster)
    api = new_cluster.get_api()
    response = retry_request(lambda: api.post_events([event], timezone=second_zone))
    assert api.count_events() == 1, response.body
    assert "had another UTC offset" in response.parse_error(400)["message"]
    api.save_events([event | {"event_time": WINTER_TIME}], timezone=second_zone)
    api.save_events([event], timezone="Europe/Sofia")
