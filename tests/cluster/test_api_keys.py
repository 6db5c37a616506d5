"""API keys on real clusters. test_openapi.py checks the role of every route."""

import concurrent.futures
import hashlib
import http.client
import json
import re
import stat
import threading
from pathlib import Path

import pytest

from harness import disk_faults
from harness.api import build_timeline_path, retry_request
from harness.certificates import connect_to
from harness.cluster import reserve_cluster
from harness.commands import run_waybill, run_waybill_json
from harness.credentials import Credentials
from harness.events import assert_stored_once, encode_ndjson, make_batch
from harness.rpc import call_method, encode_field
from harness.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]
UNKNOWN_KEY = "wbk_" + "0" * 64
ROTATION_COUNT = 5


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("secured") / "cluster") as cluster:
        cluster.bring_up("--shards", 1, "--secure")
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def get_status_code(api, key_text):
    return api.copy_with_key(key_text).send_request("GET", "/v1/cluster").status_code


def list_key_ids(cluster):
    return [key["id"] for key in cluster.run_json_command("keys", "list")["keys"]]


def test_secured_cluster_starts_with_an_admin_key(secured_cluster):
    path = secured_cluster.admin_key_path
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    key_id = hashlib.sha256(path.read_text().strip().encode()).hexdigest()[:16]
    assert list_key_ids(secured_cluster)[0] == key_id
    response = secured_cluster.get_api().copy_with_key(None).send_request("GET", "/v1/cluster")
    assert response.parse_error(401)["code"] == "unauthenticated"
    assert response.headers["WWW-Authenticate"].startswith("Bearer")


def test_commands_take_the_key_from_a_file_or_the_environment(secured_cluster, tmp_path):
    def run_command(*arguments, **options):
        endpoint = (
            "--endpoint",
            secured_cluster.get_api().url,
            "--ca-file",
            secured_cluster.ca_path,
        )
        return run_waybill(*arguments, *endpoint, **options)

    path = tmp_path / "read.key"
    result = secured_cluster.run_command("keys", "create", "--role=read", "--output", path)
    assert "wbk_" not in result.stdout + result.stderr
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    key_text = path.read_text().strip()
    keys = secured_cluster.run_json_command("keys", "list")["keys"]
    refusal = secured_cluster.run_command(
        "keys", "create", "--role=read", "--output", path, expected_exit_code=1
    )
    assert f"{path} is not empty" in refusal.stderr
    assert path.read_text().strip() == key_text
    assert secured_cluster.run_json_command("keys", "list")["keys"] == keys
    assert "WAYBILL_API_KEY" in run_command("status", expected_exit_code=1).stderr
    run_command("status", environment={"WAYBILL_API_KEY": key_text})
    run_command("status", "--api-key-file=/dev/stdin", input_text=f"\ufeff{key_text}\r\n")
    refusal = run_command("keys", "list", "--api-key-file", path, expected_exit_code=1)
    assert "needs the role admin" in refusal.stderr

    path.write_text(key_text[:-1])
    for result in (
        run_command("status", "--api-key-file", path, expected_exit_code=2),
        run_command("status", "--api-key-file", key_text, expected_exit_code=2),
        run_command(
            "status", environment={"WAYBILL_API_KEY": key_text + "0"}, expected_exit_code=1
        ),
        secured_cluster.run_command("keys", "revoke", key_text, expected_exit_code=1),
    ):
        assert key_text[4:20] not in result.stderr

    write_key = secured_cluster.create_key("write")["key"]
    load = ("--duration=1", "--events-per-second=1000", "--lookups-per-second=50")
    run_command("bench", *load, "--verify", environment={"WAYBILL_API_KEY": write_key})


def test_rotation_under_load_refuses_no_request(secured_cluster):
    apis = [secured_cluster.get_api(name) for name in NODE_NAMES]
    keys = [secured_cluster.create_key("write")]
    used_key_ids = [None] * len(apis)
    stop_event = threading.Event()

    def write_and_read(index):
        while not stop_event.is_set():
            key = keys[-1]
            api, events = apis[index].copy_with_key(key["key"]), make_batch(20)
            api.save_events(events)
            assert api.get_timeline(events[0]["shipment_id"])["events"] == events[:1]
            used_key_ids[index] = key["id"]

    with concurrent.futures.ThreadPoolExecutor(len(apis)) as executor:
        clients = [executor.submit(write_and_read, index) for index in range(len(apis))]
        try:
            for _ in range(ROTATION_COUNT):
                keys.append(secured_cluster.create_key("write"))
                wait_until(
                    lambda: set(used_key_ids) == {keys[-1]["id"]} or any(c.done() for c in clients),
                    "every client's use of the new key",
                )
                reply = secured_cluster.run_json_command("keys", "revoke", keys[-2]["id"])
                for name, api in zip(NODE_NAMES, apis, strict=True):
                    if name not in reply["unconfirmed_nodes"]:
                        assert get_status_code(api, keys[-2]["key"]) == 401
        finally:
            stop_event.set()
        for client in clients:
            client.result()


def test_paused_node_is_reported_and_never_calls_a_new_key_unknown(secured_cluster):
    api = secured_cluster.get_api("node-2")
    with secured_cluster.pause_processes("node-2"):
        key = secured_cluster.create_key("read")
        assert "node-2" in key["unconfirmed_nodes"]
    retry_request(
        lambda: api.copy_with_key(key["key"]).send_request("GET", "/v1/cluster")
    ).parse_json()
    wait_until(lambda: get_status_code(api, UNKNOWN_KEY) == 401, "the refusal of an unknown key")


def test_narrow_roles_do_their_job_and_read_no_event(secured_cluster):
    api = secured_cluster.get_api()
    ingest_api, metrics_api = (
        api.copy_with_key(secured_cluster.create_key(role)["key"]) for role in ("ingest", "metrics")
    )
    [event] = make_batch(1)
    shipment_id = event["shipment_id"]
    flags = ("--endpoint", api.url, "--ca-file", secured_cluster.ca_path)
    environment = {"WAYBILL_API_KEY": ingest_api.api_key}
    run_waybill("ingest", "-", *flags, input_text=encode_ndjson([event]), environment=environment)
    assert api.get_timeline(shipment_id)["events"] == [event]
    run_waybill("status", *flags, environment={"WAYBILL_API_KEY": metrics_api.api_key})
    for path in (
        "/metrics",
        "/metrics/cluster",
        "/metrics/targets",
        "/v1/cluster",
        "/v1/retention",
    ):
        response = metrics_api.get_response(path)
        assert response.status_code == 200 and shipment_id.encode() not in response.body
    metrics_api.post_events([event]).parse_error(403)
    for narrow_api in (ingest_api, metrics_api):
        narrow_api.get_response("/v1/export").parse_error(403)
        narrow_api.get_response(build_timeline_path(shipment_id)).parse_error(403)
        narrow_api.run_query("/v1/query", {}).parse_error(403)
        narrow_api.run_query("/v1/shipments/latest", {"shipment_ids": [shipment_id]}).parse_error(
            403
        )


def test_every_export_and_admin_call_is_logged_with_its_key(secured_cluster):
    key_name = 'audit "}, {} %s \\n'
    key = secured_cluster.run_json_command("keys", "create", "--role=admin", "--name", key_name)
    api = secured_cluster.get_api().copy_with_key(key["key"])
    # More than the log's limit for repetitions of other messages.
    targets = ["/v1/export"] + ["/v1/settings"] * 200
    for target in targets:
        api.send_request("GET", target)

    def list_logged_targets():
        lines = secured_cluster.read_log("node-0").split("\n")[:-1]
        entries = [json.loads(line) for line in lines if key["id"] in line]
        return [entry["target"] for entry in entries if entry["key_name"] == key_name]

    wait_until(lambda: list_logged_targets() == targets, "a log line for each request")


def test_revocation_fails_until_a_node_that_is_cut_off_confirms(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    command = ("keys", "revoke", key["id"], "--endpoint", cluster.get_api("node-0").url)
    command += ("--api-key-file", cluster.admin_key_path)
    with cluster.network.partition_two_way(["node-2"], cluster.list_processes("coordinator")):
        assert "node-2" in run_waybill(*command, expected_exit_code=1).stderr
        wait_until(
            lambda: api.send_request("GET", "/metrics").status_code == 401,
            "the revocation to reach node-2 through its peers",
        )
    cluster.wait_until_healthy()
    assert run_waybill_json(*command)["unconfirmed_nodes"] == []


def test_node_that_misses_the_first_key_refuses_requests(isolated_cluster):
    cluster = isolated_cluster
    api = cluster.get_api("node-2").copy_with_key(None)
    with cluster.network.partition_two_way(["node-2"], cluster.list_processes("coordinator")):
        run_waybill("keys", "create", "--role=admin", "--endpoint", cluster.get_api("node-0").url)
        wait_until(lambda: api.send_request("GET", "/metrics").status_code == 503, "a refusal")
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 401, "the first key")


def test_relayed_revocation_survives_a_restart(isolated_cluster):
    cluster = isolated_cluster
    cluster.create_key("admin")
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    path = cluster.get_data_directory("node-2") / "TOPOLOGY"
    key_id = bytes.fromhex(key["id"])
    wait_until(lambda: key_id in path.read_bytes(), "node-2 to store the key")
    coordinator_names = list(cluster.list_processes("coordinator"))
    with cluster.network.partition_two_way(["node-2"], coordinator_names):
        admin_api = cluster.get_api("node-0").copy_with_key(
            cluster.admin_key_path.read_text().strip()
        )
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        # A revoked id is a little-endian integer.
        wait_until(lambda: key_id[::-1] in path.read_bytes(), "node-2 to store the revocation")
        cluster.kill_processes(*coordinator_names, *cluster.list_processes("node"))
    cluster.start_processes("node-2")
    wait_until(lambda: api.check_probe("/healthz"), "node-2 to start")
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 401, "a 401")


def test_revocation_ends_an_export(secured_cluster):
    # More than the sockets' buffers hold.
    for _ in range(8):
        secured_cluster.get_api().save_events(make_batch(1000, description="x" * 4000))
    key = secured_cluster.create_key("read")
    connection = secured_cluster.get_api().open_connection()
    headers = {"Authorization": f"Bearer {key['key']}"}
    connection.request("GET", "/v1/export?consistency=strong", headers=headers)
    response = connection.getresponse()
    assert response.status == 200
    secured_cluster.run_command("keys", "revoke", key["id"])
    wait_until(lambda: get_status_code(secured_cluster.get_api(), key["key"]) == 401, "a 401")
    with pytest.raises(http.client.IncompleteRead):
        response.read()
    connection.close()


def test_certificate_of_a_node_creates_no_key(secured_cluster):
    cluster, update_keys_method_id, admin_role = secured_cluster, 410, 3
    client_key_texts = "", UNKNOWN_KEY, cluster.create_key("write")["key"]
    key_ids = list_key_ids(cluster)
    credentials = Credentials(cluster.ca_path, cluster.directory / "tls/hosts/node/identity.pem")
    key = encode_field(1, hashlib.sha256(UNKNOWN_KEY.encode()).digest()) + encode_field(
        2, admin_role
    )
    # Two of them forward the request, with their own certificate.
    for process in cluster.list_processes("coordinator").values():
        for text in client_key_texts:
            request = encode_field(2, encode_field(1, key)) + encode_field(4150, text.encode())
            with connect_to(process["rpc_address"], credentials) as connection:
                reply = call_method(connection, 1, update_keys_method_id, request)
            assert "a node's certificate cannot create an API key" in reply
    assert list_key_ids(cluster) == key_ids


def test_lost_admin_key_is_replaced_through_the_rpc_port(secured_cluster):
    address = secured_cluster.list_processes()["coordinator-0"]["rpc_address"]
    command = ("keys", "create", "--role=admin", "--coordinators", address)
    key_ids = list_key_ids(secured_cluster)
    run_waybill(*command, "--timeout=0", expected_exit_code=1)
    assert list_key_ids(secured_cluster) == key_ids
    key = run_waybill_json(
        *command, "--tls-dir", secured_cluster.directory / "tls/hosts/coordinator"
    )
    secured_cluster.get_api().copy_with_key(key["key"]).get_response("/v1/keys").parse_json()


def test_keys_appear_in_no_file_and_no_response(secured_cluster):
    api = secured_cluster.get_api()
    created = api.run_query("/v1/keys", {"role": "write"})
    assert created.headers["Cache-Control"] == "no-store"
    key = created.parse_json()
    api.copy_with_key(key["key"]).save_events(make_batch(1))
    responses = [
        api.copy_with_key(key["key"]).send_request("GET", "/v1/keys"),
        api.copy_with_key(key["key"] + "0").send_request("GET", "/v1/cluster"),
        api.send_request("POST", f"/v1/keys/{key['key']}/revoke"),
        api.send_request("POST", f"/v1/keys/{key['id']}/revoke"),
        api.copy_with_key(key["key"]).send_request("GET", "/v1/cluster"),
        *map(api.get_response, ("/v1/keys", "/v1/cluster", "/metrics", "/ui")),
    ]
    texts = {index: response.body for index, response in enumerate(responses)}
    paths = set(filter(lambda path: path.is_file(), secured_cluster.directory.rglob("*")))
    with secured_cluster.pause_processes(*secured_cluster.get_pids()):
        texts |= {path: path.read_bytes() for path in paths if path.exists()}
    matches = [name for name, text in texts.items() if re.search(rb"wbk_[0-9a-f]{8}", text)]
    assert matches == [secured_cluster.admin_key_path]
    assert not any(key["key"][4:].encode() in text for text in texts.values())
    log_text = f'"message":"revoked API key","key_id":"{key["id"]}"'
    assert any(log_text.encode() in text for text in texts.values())


def test_first_key_closes_a_cluster_without_tls(cluster):
    api = cluster.get_api()
    refusal = cluster.run_command("keys", "create", "--role=read", expected_exit_code=1)
    assert "first API key" in refusal.stderr
    assert get_status_code(api, None) == 200
    admin_key = api.run_query("/v1/keys", {"role": "admin"}).parse_json()
    wait_until(lambda: get_status_code(api, None) == 401, "a 401")

    # Managing the processes needs no key.
    assert "WAYBILL_API_KEY" in cluster.run_command("status", expected_exit_code=1).stderr
    cluster.bring_up()
    refusal = cluster.run_command("keys", "revoke", admin_key["id"], expected_exit_code=1)
    assert "last admin key" in refusal.stderr
    cluster.run_command("keys", "revoke", admin_key["id"], "--force")
    wait_until(lambda: get_status_code(api, admin_key["key"]) == 401, "a 401")
    assert get_status_code(api, None) == 401
    cluster.create_key("admin")
    cluster.run_command("status")


def test_keys_survive_restarts_and_the_loss_of_etcd(cluster):
    cluster.create_key("admin")
    kept_key, revoked_key = cluster.create_key("write"), cluster.create_key("write")
    cluster.run_command("keys", "revoke", revoked_key["id"])
    key_ids = list_key_ids(cluster)
    events = make_batch(10)
    cluster.get_api().copy_with_key(kept_key["key"]).save_events(events)
    # A revoked id is stored as a little-endian fixed64, and a key as its digest.
    revoked_id = bytes.fromhex(revoked_key["id"])[::-1]
    paths = [cluster.get_data_directory(name) / "TOPOLOGY" for name in NODE_NAMES]
    wait_until(lambda: all(revoked_id in path.read_bytes() for path in paths), "stored keys")

    def check_keys(name):
        api = cluster.get_api(name)
        wait_until(
            lambda: api.check_probe("/healthz") and get_status_code(api, kept_key["key"]) == 200,
            name,
        )
        assert get_status_code(api, None) == get_status_code(api, revoked_key["key"]) == 401

    cluster.kill_processes(*cluster.list_processes())
    for name in [*cluster.list_processes("etcd"), "node-2"]:
        disk_faults.wipe_directory(cluster.get_data_directory(name))
    cluster.start_processes(*NODE_NAMES)
    check_keys("node-0")
    empty_api = cluster.get_api("node-2")
    wait_until(lambda: empty_api.check_probe("/healthz"), "node-2")
    assert get_status_code(empty_api, None) == get_status_code(empty_api, kept_key["key"]) == 503

    cluster.start_processes(*cluster.list_processes())
    # The restarted replicas cannot show that the emptied one held nothing newer.
    assert "node-2 was emptied" in cluster.run_command("recover", expected_exit_code=1).stderr
    cluster.run_command("recover", "--allow-absent")
    cluster.wait_until_healthy()
    for name in NODE_NAMES:
        check_keys(name)
    assert list_key_ids(cluster) == key_ids
    assert_stored_once(cluster.get_api().copy_with_key(kept_key["key"]).export_events(), events)


def test_init_prints_the_first_key_of_a_cluster_with_tls(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--secure")
    processes = cluster.list_processes()
    cluster.kill_processes(*processes)
    for process in processes.values():
        disk_faults.wipe_directory(Path(process["data_dir"]))
    cluster.start_processes(*processes)
    nodes = ",".join(f"{name}:{processes[name]['rack']}" for name in NODE_NAMES)
    output = run_waybill(
        *("init", "--shards=1", "--nodes", nodes),
        *("--coordinators", processes["coordinator-0"]["rpc_address"]),
        *("--tls-dir", cluster.directory / "tls/hosts/coordinator"),
    ).stdout
    [key_text] = re.findall(r"wbk_\w+", output)
    api = cluster.get_api()
    wait_until(api.is_ready, "node-0")
    assert get_status_code(api, key_text) == 200
    wait_until(lambda: get_status_code(api, api.api_key) == 401, "the refusal of the earlier key")


def test_isolated_node_stops_accepting_a_revoked_key(isolated_cluster):
    cluster = isolated_cluster
    admin_api = cluster.get_api().copy_with_key(cluster.create_key("admin")["key"])
    key = cluster.create_key("read")
    api = cluster.get_api("node-2").copy_with_key(key["key"])
    paths = [build_timeline_path(f"S{index}") for index in range(40)]

    def send_read(path):
        return api.send_request("GET", path, consistency="stale")

    wait_until(lambda: all(send_read(path).status_code == 200 for path in paths), "the new key")
    other_names = [name for name in cluster.list_processes() if name != "node-2"]
    with cluster.network.partition_two_way(["node-2"], other_names):
        retry_request(lambda: admin_api.send_request("POST", f"/v1/keys/{key['id']}/revoke"))
        wait_until(lambda: b"may have been revoked" in send_read(paths[0]).body, "a refusal")
        assert {send_read(path).status_code for path in paths} == {503}
        assert api.send_request("GET", "/metrics").status_code == 503
    wait_until(lambda: send_read(paths[0]).status_code == 401, "the revocation")
