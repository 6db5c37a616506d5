"""Open bugs in the input formats and in access control. The README lists them."""

import os
import select
import shutil
import unittest.mock

import pytest

from harness.api import retry_request
from harness.certificates import connect_to
from harness.commands import run_waybill
from harness.credentials import Credentials
from harness.events import encode_ndjson, make_event, make_shipment_id
from harness.upgrades import start_release_1_cluster
from harness.waiting import wait_until


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, strict=False, raises=AssertionError)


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


@mark_known_issue("a row does not record the decimal mark of its file")
def test_extra_column_with_only_grouped_digits_is_not_summed_as_fractions(api):
    shipment_id = make_shipment_id()
    body = f"shipment_id;event_time;price\n{shipment_id};1772716680000;1.250\n".encode()
    retry_request(
        lambda: api.post_body(body, headers={"Content-Type": "text/csv"}, decimal_comma="true")
    )
    query = {"where": {"shipment_id": shipment_id}, "aggregates": ["sum:price"]}
    response = api.run_query("/v1/query", query, consistency="strong")
    assert response.status_code == 400 or response.parse_json()["rows"] == [{"sum:price": 1250}]


@mark_known_issue("a node that reaches nobody cannot tell a revocation from an outage")
def test_isolated_node_stops_accepting_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    admin_api = cluster.get_api().copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    other_names = [name for name in cluster.list_processes() if name != "node-2"]
    with cluster.network.partition_two_way(["node-2"], other_names):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        assert api.send_request("GET", "/metrics").status_code != 200


@mark_known_issue("release 1 reads the marker as an ordinary column")
def test_release_1_node_stores_no_altered_copy_from_marked_csv(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    api = new_cluster.get_api()
    api.save_events([make_event("a", description="-20 C")])
    text = run_waybill("get", "a", "--csv", "--consistency=strong", "--endpoint", api.url).stdout
    api.post_body(text.encode(), headers={"Content-Type": "text/csv"})
    assert api.count_events() == 1


@mark_known_issue("a certificate is checked only in the handshake")
def test_connection_ends_when_its_ca_is_removed(new_cluster):
    new_cluster.bring_up("--shards", 1, "--secure")
    directory = new_cluster.directory / "tls"
    credentials = Credentials(directory / "ca.pem", directory / "hosts/node/identity.pem")

    def count_reloads():
        return new_cluster.read_log("node-0").count("loaded the certificate")

    with connect_to(new_cluster.list_processes()["node-0"]["rpc_address"], credentials) as stream:
        for step in "begin", "switch", "finish":
            expected_count = count_reloads() + 2  # One for each port.
            run_waybill("certs", "rotate-ca", step, "--ca-dir", directory)
            wait_until(lambda count=expected_count: count_reloads() >= count, "a reload")
        assert select.select([stream], [], [], 1)[0], "the connection is still open"
        assert stream.recv(1) == b""


@mark_known_issue("concurrent batches commit in any order")
def test_ingest_keeps_the_order_of_equal_times_across_batches(shared_cluster):
    shipment_id = make_shipment_id()
    event_ids = [str(index) for index in range(90)]
    events = [make_event(shipment_id, event_id=event_id) for event_id in event_ids]
    shared_cluster.run_command("ingest", "-", "--batch-size=1", input_text=encode_ndjson(events))
    stored = shared_cluster.run_json_command("get", shipment_id, "--consistency=strong")["events"]
    assert [event["event_id"] for event in stored] == event_ids
