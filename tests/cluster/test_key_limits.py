"""A key's limits hold for the whole of a request, and its bulk reads are audited."""

import concurrent.futures
import json

import pytest

from harness.api import build_timeline_path
from harness.cluster import reserve_cluster
from harness.events import make_batch, make_event
from harness.failing_io import FailingIo
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("limits") / "cluster") as cluster:
        cluster.bring_up("--shards", 1)
        cluster.create_key("admin")
        yield cluster


def create_read_key(cluster, **members):
    """Return the key's id, and a client with it."""
    key = cluster.get_api().run_query("/v1/keys", {"role": "read", **members}).parse_json()
    return key["id"], cluster.get_api().copy_with_key(key["key"])


def list_feed_targets(cluster, key_id):
    lines = cluster.read_log("node-0").splitlines()
    return [
        json.loads(line)["target"] for line in lines if "feed request" in line and key_id in line
    ]


def test_waiting_feed_request_ends_with_its_key(cluster):
    cursor = cluster.get_api().get_response("/v1/changes", start="now").parse_json()["next_cursor"]
    key_id, api = create_read_key(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        response = executor.submit(api.get_response, "/v1/changes", cursor=cursor, wait_ms=30_000)
        wait_until(lambda: list_feed_targets(cluster, key_id), "the arrival of the request", 20)
        cluster.run_command("keys", "revoke", key_id)
        cluster.get_api().save_events(make_batch(1))
        response.result().parse_error(401)


def test_feed_is_audited_without_a_line_for_each_page(cluster):
    key_id, api = create_read_key(cluster)
    for _ in range(2):
        page = api.get_response("/v1/changes", start="oldest").parse_json()
        for _ in range(20):
            page = api.get_response("/v1/changes", cursor=page["next_cursor"]).parse_json()
    api.get_response("/v1/changes", start="now")
    wait_until(
        lambda: "/v1/changes?start=now" in list_feed_targets(cluster, key_id), "the line", 20
    )
    targets = list_feed_targets(cluster, key_id)
    assert targets.count("/v1/changes?start=oldest") >= 2
    assert sum("cursor=" in target for target in targets) < 20


def test_known_field_does_not_reveal_a_longer_name(cluster):
    hidden_names = ["description.internal", "Description[0]", "shipment_id.a", "event_time.source"]
    event = make_event("dotted", description="late", **{"box.side": 1})
    cluster.get_api().save_events([event | dict.fromkeys(hidden_names, "secret")])
    _, api = create_read_key(cluster, fields=["status", "description", "box"])
    assert api.get_timeline("dotted")["events"] == [event]
    for name in hidden_names:
        api.run_query("/v1/query", {"group_by": [name]}).parse_error(403)


def test_token_reveals_nothing_of_the_log(cluster):
    _, api = create_read_key(cluster, where={"customer_id": "C1"})
    event = make_event("tokens", customer_id="C1")
    token = cluster.get_api().save_events([event])["token"]
    cluster_id, index = token[:16], token[16:32]
    for guess in token, f"{cluster_id}{2**62:016x}", f"{cluster_id}{index}{1:016x}":
        response = api.get_response(build_timeline_path("tokens"), token=guess, consistency="stale")
        assert response.parse_json() == {"events": [event]}


def test_node_that_cannot_store_a_revocation_does_not_confirm_it(new_cluster, tmp_path):
    failing_io = FailingIo(tmp_path / "rule")
    new_cluster.bring_up("--shards", 1, environment=failing_io.environment)
    new_cluster.create_key("admin")
    command = "keys", "revoke", create_read_key(new_cluster)[0]
    pattern = f"{new_cluster.get_data_directory('node-2')}/TOPOLOGY*"
    failing_io.start_failures("sync", "ENOSPC", pattern)
    result = new_cluster.run_json_command(*command, expected_exit_code=1)
    assert "node-2" in result["unconfirmed_nodes"]
    failing_io.stop_failures()
    wait_until(
        lambda: new_cluster.run_command(*command, expected_exit_code=None).returncode == 0,
        "the confirmation",
    )
