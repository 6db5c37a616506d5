"""Hosts with different tzdata resolve a local time alike, or refuse it."""

import json
import os
import shutil
import unittest.mock

import pytest

from harness import upgrades
from harness.commands import BINARY_PATH
from harness.events import make_event, make_shipment_id
from harness.waiting import wait_until

ZONE = "Europe/Berlin"
WINTER_TIME = "2026-01-15T00:30:00"
SUMMER_TIME = "2026-07-15T00:30:00"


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


def retry_other_errors(send_request):
    def send_attempt():
        response = send_request()
        return (response.status_code not in (429, 503) or b"tzdata" in response.body) and response

    return wait_until(send_attempt, "an answer, or the refusal of a zone's rules")


def post_local_time(api, time, zone=ZONE):
    event = make_event("a") | {"event_time": time}
    return retry_other_errors(lambda: api.post_events([event], timezone=zone, on_invalid="report"))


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
        lambda: post_local_time(updated_api, SUMMER_TIME).status_code == 200, "the new rules"
    )
    wait_until(
        lambda: b"tzdata" in post_local_time(api, SUMMER_TIME).body, "the old rules' refusal"
    )
    api.save_events([make_event("a") | {"event_time": WINTER_TIME}], timezone=ZONE)


def test_nodes_vote_for_coordinators_of_release_1(new_cluster, tmp_path):
    cluster = new_cluster
    zone_path = tmp_path / "zoneinfo" / ZONE
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    upgrades.start_release_1_cluster(cluster, "--shards", 1)
    upgrades.restart_processes(cluster, BINARY_PATH, "node-0", "node-2")
    with unittest.mock.patch.dict(os.environ, TZDIR=str(tmp_path / "zoneinfo")):
        upgrades.restart_processes(cluster, BINARY_PATH, "node-1")
    api, updated_api = cluster.get_api("node-0"), cluster.get_api("node-1")
    post_local_time(api, SUMMER_TIME).parse_json()
    post_local_time(updated_api, WINTER_TIME).parse_json()
    assert_refused(post_local_time(updated_api, SUMMER_TIME))


def test_voting_nodes_outlast_the_outage_of_one_shard(new_cluster):
    cluster = new_cluster
    upgrades.start_release_1_cluster(cluster, "--shards", 2)
    stopped_names = cluster.list_replica_nodes(0)[:2]
    name = cluster.list_replica_nodes(1)[0]
    upgrades.restart_processes(cluster, BINARY_PATH, name)
    cluster.kill_processes(*stopped_names)
    api = cluster.get_api(name)

    def insert_new_events():
        events = [make_event(make_shipment_id()) | {"event_time": SUMMER_TIME} for _ in range(20)]
        return json.loads(api.post_events(events, timezone=ZONE).body).get("inserted")

    wait_until(insert_new_events, "a write of local times to the other shard")


def test_utc_needs_no_zone_file(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, environment={"TZDIR": tmp_path / "absent"})
    api = new_cluster.get_api()
    api.save_events([make_event("a") | {"event_time": "2026-07-15T00:30:00"}], timezone="UTC")
    assert api.get_timeline("a")["events"][0]["event_time"].startswith("2026-07-15T00:30:00")
