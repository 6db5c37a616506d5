"""Starts nodes with different tzdata, and posts local times to them."""

import os
import shutil
import unittest.mock

from harness import upgrades
from harness.commands import BINARY_PATH
from harness.events import make_event
from harness.waiting import wait_until

ZONE = "Europe/Berlin"
WINTER_TIME = "2026-01-15T00:30:00"
SUMMER_TIME = "2026-07-15T00:30:00"


def retry_other_errors(send_request):
    def send_attempt():
        response = send_request()
        return (response.status_code not in (429, 503) or b"tzdata" in response.body) and response

    return wait_until(send_attempt, "an answer, or the refusal of a zone's rules")


def post_local_time(api, time, zone=ZONE):
    event = make_event("a") | {"event_time": time}
    return retry_other_errors(lambda: api.post_events([event], timezone=zone, on_invalid="report"))


def start_with_other_tzdata_on_node_1(cluster, tmp_path, *upgraded_names, shard_count=1):
    zone_path = tmp_path / "zoneinfo" / ZONE
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    upgrades.start_release_1_cluster(cluster, "--shards", shard_count)
    upgrades.restart_processes(cluster, BINARY_PATH, *upgraded_names)
    with unittest.mock.patch.dict(os.environ, TZDIR=str(tmp_path / "zoneinfo")):
        upgrades.restart_processes(cluster, BINARY_PATH, "node-1")
    return cluster.get_api("node-0"), cluster.get_api("node-1")
