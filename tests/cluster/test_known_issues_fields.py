"""Open bugs in the values of fields and their matching. The README lists them."""

import os
import shutil
import unittest.mock

from harness.api import retry_request
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.upgrades import replace_binary, start_release_1_cluster


def send_query(api, **members):
    return retry_request(lambda: api.run_query("/v1/query", members, consistency="strong"))


@mark_known_issue("the offsets are recorded by the name of the zone")
def test_local_time_is_stored_once_across_a_tzdata_update_under_an_alias(new_cluster, tmp_path):
    event = make_event("a") | {"event_time": "2026-07-15T00:30:00"}
    zone_path = tmp_path / "zoneinfo/Europe/Kyiv"
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Johannesburg", zone_path)
    zone_path.with_name("Kiev").symlink_to("Kyiv")
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events([event], timezone="Europe/Kiev")
    with unittest.mock.patch.dict(os.environ, TZDIR=str(tmp_path / "zoneinfo")):
        replace_binary(new_cluster)
    api = new_cluster.get_api()
    response = retry_request(lambda: api.post_events([event], timezone="Europe/Kyiv"))
    assert api.count_events() == 1, response.body


@mark_known_issue("the check for skipped numbers groups the strings, and groups are limited")
def test_version_1_finds_a_number_among_more_strings_than_a_query_has_groups(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    api = new_cluster.get_api()
    for first_id in range(0, 110_000, 10_000):
        order_ids = map(str, range(first_id, first_id + 10_000))
        api.save_events([make_event(order_id) | {"order": order_id} for order_id in order_ids])
    response = send_query(api, where={"order": [9, "9"]}, aggregates=["count"])
    assert response.parse_json()["rows"] == [{"count": 1}]
