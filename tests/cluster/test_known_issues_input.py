"""Open bugs in the input formats, access control and the write path. The README lists them."""

import contextlib
import os
import shutil
import subprocess
import unittest.mock

from harness.api import build_timeline_path, retry_request
from harness.commands import run_waybill
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.upgrades import start_release_1_cluster
from harness.waiting import wait_until


@mark_known_issue("a row stores only the UTC time, so the two events differ")
def test_local_time_is_stored_once_across_a_tzdata_update(new_cluster, tmp_path):
    cluster, event = new_cluster, make_event("a") | {"event_time": "2026-07-15T00:30:00"}
    zone_path = tmp_path / "zoneinfo/Europe/Berlin"
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Europe/Berlin", zone_path)
    with unittest.mock.patch.dict(os.environ, TZDIR=str(tmp_path / "zoneinfo")):
        cluster.bring_up("--shards", 1)
        cluster.get_api().save_events([event], timezone="Europe/Berlin")
        shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
        names = [*cluster.list_processes("coordinator"), "node-0"]
        cluster.kill_processes(*names)
        cluster.bring_up()
    retry_request(lambda: cluster.get_api().post_events([event], timezone="Europe/Berlin"))
    assert cluster.get_api().count_events() == 1


@mark_known_issue("release 1 reads the marker as an ordinary column")
def test_release_1_node_stores_no_altered_copy_from_marked_csv(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    api = new_cluster.get_api()
    api.save_events([make_event("a", description="-20 C")])
    text = run_waybill("get", "a", "--csv", "--consistency=strong", "--endpoint", api.url).stdout
    api.post_body(text.encode(), headers={"Content-Type": "text/csv"})
    assert api.count_events() == 1


@mark_known_issue("etcd misses its heartbeats, so nothing commits")
def test_starved_cluster_acknowledges_a_light_load(new_cluster):
    cpus = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cpus)
        os.sched_setaffinity(0, {max(cpus)})  # The servers and the busy loops inherit it.
        new_cluster.bring_up("--shards", 1, "--secure")
        for _ in range(12):
            command = ["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"]
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
        os.sched_setaffinity(0, cpus)
        flags = "--duration=8", "--timeout=5", "--events-per-second=1000", "--lookups-per-second=1"
        new_cluster.run_command("bench", *flags)


@mark_known_issue("they cannot tell the partition from an outage, in which reads must continue")
def test_replicas_that_are_cut_off_together_refuse_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    names, other_name = cluster.list_replica_nodes(0), cluster.list_replica_nodes(1)[0]
    admin_api = cluster.get_api(other_name).copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api(names[0]).copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    with cluster.network.partition_two_way(names, cluster.list_processes().keys() - set(names)):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        path = build_timeline_path("a")
        wait_until(
            lambda: b"revoked" in api.send_request("GET", path, consistency="stale").body,
            "a refusal of the key",
            timeout_seconds=12,
        )
