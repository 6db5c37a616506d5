"""Open bugs in the input formats, access control and the write path. The README lists them."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import unittest.mock

from harness.api import Api, build_timeline_path, retry_request
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.proxies import start_nginx_with_lost_reply, start_proxy
from harness.relay import relay_connections
from harness.upgrades import (
    finalize_upgrade,
    replace_binary,
    start_release_cluster,
)
from harness.waiting import wait_until


@mark_known_issue("only cluster version 3 records the offsets, and a row has only the UTC time")
def test_local_time_of_an_older_version_is_stored_once_across_a_tzdata_update(
    new_cluster, tmp_path
):
    cluster, event = new_cluster, make_event("a") | {"event_time": "2026-07-15T00:30:00"}
    zone_path = tmp_path / "zoneinfo/Europe/Berlin"
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    start_release_cluster(cluster, 2, "--shards", 1)
    cluster.get_api().save_events([event], timezone="Europe/Berlin")
    with unittest.mock.patch.dict(os.environ, TZDIR=str(tmp_path / "zoneinfo")):
        replace_binary(cluster)
    finalize_upgrade(cluster)
    api = cluster.get_api()
    response = retry_request(lambda: api.post_events([event], timezone="Europe/Berlin"))
    assert cluster.get_api().count_events() == 1, response.body


@mark_known_issue("the row is the same as that of a cell that means 1.25")
def test_grouped_digits_that_release_2_stored_are_not_summed_as_a_fraction(new_cluster):
    start_release_cluster(new_cluster, 2, "--shards", 1)
    api, text = new_cluster.get_api(), b"shipment_id;event_time;volume\na;1772716680000;1.250\n"
    csv_headers, json_headers = {"Content-Type": "text/csv"}, {"Content-Type": "application/json"}
    retry_request(lambda: api.post_body(text, headers=csv_headers, decimal_comma="true"))
    replace_binary(new_cluster)
    query = json.dumps({"aggregates": ["sum:volume"], "consistency": "strong"})
    response = retry_request(lambda: api.send_request("POST", "/v1/query", query, json_headers))
    assert response.status_code == 400 or response.parse_json()["rows"] == [{"sum:volume": 1250}]


@mark_known_issue("whole lines are also the complete export of fewer events")
def test_export_that_breaks_at_a_line_end_shows_over_http_1_0(new_cluster, tmp_path, base_port):
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events([make_event("a"), make_event("b")])
    reply = bytearray()

    def cut_after_first_line(offset, data):
        reply.extend(data)
        line_end = reply.find(b"}\n")
        return data if line_end < 0 else reply[offset : line_end + 2]

    with relay_connections(new_cluster.get_api().url, transform_reply=cut_after_first_line) as url:
        configuration = (
            f"server {{ listen 127.0.0.1:{base_port}; location /v1 {{ proxy_pass {url}; }}"
            " location /readyz { return 200; } }"
        )
        with start_proxy("nginx", tmp_path, configuration):
            wait_until(Api(f"http://127.0.0.1:{base_port}").is_ready, "nginx")
            with socket.create_connection(("127.0.0.1", base_port), timeout=60) as client:
                client.sendall(b"GET /v1/export?consistency=strong HTTP/1.0\r\n\r\n")
                header, _, body = client.makefile("rb").read().partition(b"\r\n\r\n")
    assert b" 200 " not in header or not body.endswith(b"\n") or body.count(b"\n") == 2


@mark_known_issue("the receipt has expired, and nginx does not mark a request as a repetition")
def test_write_that_nginx_repeats_after_16_seconds_counts_as_inserted(
    new_cluster, tmp_path, base_port
):
    new_cluster.bring_up("--shards", 1)
    urls = [new_cluster.get_api(name).url for name in ("node-0", "node-1")]
    with start_nginx_with_lost_reply(tmp_path, base_port, *urls, delay_seconds=16) as api:
        assert b'"duplicates":1' not in api.post_events([make_event("a")]).body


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


@mark_known_issue("it cannot tell the partition from an outage, in which metrics must work")
def test_isolated_node_refuses_its_metrics_to_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    admin_api = cluster.get_api().copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    with cluster.network.partition_two_way(
        ["node-2"], cluster.list_processes().keys() - {"node-2"}
    ):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        path = build_timeline_path("a")
        wait_until(lambda: b"revoked" in api.send_request("GET", path).body, "a refusal of reads")
        assert api.send_request("GET", "/metrics").status_code != 200


@mark_known_issue("08 is no JSON number, so it is a string beside the number 11")
def test_zero_padded_number_does_not_silently_leave_a_range(new_cluster):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    api.save_events([make_event("a", dock=text) for text in ("08", "11", "12")])
    query = {"where": {"dock": {"lt": 12}}, "aggregates": ["count"]}
    response = retry_request(lambda: api.run_query("/v1/query", query, consistency="strong"))
    assert response.status_code == 400 or response.parse_json()["rows"] == [{"count": 2}]


@mark_known_issue("dock= is also a padded base64 value")
def test_where_refuses_a_second_condition_without_a_value(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.run_command("query", "--where=status=lost,dock=", expected_exit_code=1)
