"""Backups in an S3 bucket, through a proxy that injects faults."""

import collections
import concurrent.futures
import itertools
import os
import random
import secrets
import threading

import pytest

from harness.backups import export_lines, get_failure, wait_for_progress
from harness.certificates import issue_identity, run_openssl
from harness.cluster import reserve_cluster
from harness.commands import run_waybill, run_waybill_json
from harness.erasure import erase_shipments
from harness.events import make_batch
from harness.golden import GOLDEN_DIRECTORY, assert_holds_golden_events
from harness.operations import (
    cancel_operation,
    get_operation,
    get_refusal,
    limit_transfers,
    list_operations,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.s3 import BUCKET, needs_s3, run_s3_server, write_credentials
from harness.s3_proxy import format_error, run_s3_proxy
from harness.scenarios import list_part_ids
from harness.units import MIB
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = needs_s3

UPLOAD_CHUNK_BYTES = 8 * MIB
FAULTS = {
    "slow_down": (503, format_error("SlowDown")),
    "too_many_requests": (429, b""),
    "gateway_error": (502, b"<html>Bad Gateway"),
    "request_timeout": (400, format_error("RequestTimeout")),
    "cut_request": "cut_request",
    "lose_response": "lose_response",
    "cut_response": "cut_response",
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def shared_proxy(server):
    with run_s3_proxy(server) as proxy:
        yield proxy


@pytest.fixture
def proxy(shared_proxy):
    yield shared_proxy
    shared_proxy.reset()


@pytest.fixture(scope="module")
def source(tmp_path_factory, server, shared_proxy):
    """One shard with a part of several upload chunks."""
    with reserve_cluster(tmp_path_factory.mktemp("source") / "cluster") as cluster:
        server.configure_nodes(cluster, shared_proxy.url)
        cluster.bring_up("--shards", 1)

        def add_events_unless_part_is_large():
            if any(part["bytes"] > UPLOAD_CHUNK_BYTES for part in cluster.list_parts(0)):
                return True
            for _ in range(5):
                events = [make_batch(1, description=os.urandom(4096).hex())[0] for _ in range(450)]
                cluster.get_api().save_events(events)
            wait_until(lambda: len(list_part_ids(cluster, 0, [0])) <= 1, "an insert merge")
            return False

        wait_until(add_events_unless_part_is_large, "a large part")
        yield cluster


@pytest.fixture
def target(new_cluster, server, proxy):
    server.configure_nodes(new_cluster, proxy.url)
    new_cluster.bring_up("--shards", 2)
    return new_cluster


class Location:
    def __init__(self, server, proxy):
        # It needs escapes in a URL and in XML.
        self.prefix = f"site a/{secrets.token_hex(4)}+ü&<=%41"
        self.url = f"s3://{BUCKET}/{self.prefix}"
        self.flags = server.make_flags(proxy.url)
        self.server = server

    def run_command(self, command, *arguments, **options):
        return run_waybill_json("backup", command, self.url, *arguments, *self.flags, **options)

    def list_names(self):
        return [backup["name"] for backup in self.run_command("list")["backups"]]

    def list_keys(self, subdirectory):
        return self.server.list_keys(f"{self.prefix}/{subdirectory}/")

    def wait_until_idle(self):
        """A superseded task aborts its own uploads, and removes its own release marker."""
        wait_until(lambda: not self.server.list_uploads(self.prefix), "the end of the uploads")
        assert [key for key in self.list_keys("locks") if not key.endswith("-released")] == []
        wait_until(lambda: not self.list_keys("locks"), "the removal of the release markers")


@pytest.fixture
def location(server, proxy):
    return Location(server, proxy)


def make_random_faults(seed, fault_counts):
    """Fail a third of the requests, and the first attempt at each second chunk and completion."""
    rng, failed_steps = random.Random(seed), set()

    def choose_fault(request):
        is_key_step = request.is_completion() or request.query.get("partNumber") == "2"
        step = request.method, request.query.get("uploadId")
        if is_key_step and step not in failed_steps:
            failed_steps.add(step)
            if not request.is_completion():
                fault_counts["cut_second_chunk"] += 1
                return "cut_request"
            fault_counts["failed_completion"] += 1
            return rng.choice(["lose_response", (200, b" \n" + format_error("InternalError"))])
        if rng.random() >= 1 / 3:
            return None
        name = rng.choice(sorted(FAULTS))
        fault_counts[name] += 1
        return FAULTS[name]

    return choose_fault


def restart_copier_and_coordinator(cluster):
    [coordinator] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    names = [cluster.list_replica_nodes(0)[-1], coordinator]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)


def assert_has_no_secret(cluster, *secret_texts):
    """Search the logs, etcd's files, the data directories and the status."""
    contents = [str(list_operations(cluster)).encode(), str(cluster.get_status()).encode()]
    cluster.run_command("local", "down")
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert any(path.suffix == ".wal" for path in paths)
    for content in itertools.chain(contents, (path.read_bytes() for path in paths)):
        assert not any(text.encode() in content for text in secret_texts)


def test_backup_survives_faults_and_restores_exactly(source, target, location, proxy):
    fault_counts = collections.Counter()
    proxy.choose_fault = make_random_faults(1, fault_counts)
    earlier_lines = export_lines(source)
    with limit_transfers(source, "1MiB/s"):
        operation_id = submit_operation(source, "backup", location.url)
        wait_for_progress(source, operation_id)
        restart_copier_and_coordinator(source)
        assert get_operation(source, operation_id)["state"] == "running"
    backup = wait_for_operation(source, operation_id)["backup"]
    assert location.run_command("verify")["ok"]

    with limit_transfers(target, "512KiB/s"):
        operation_id = submit_operation(target, "restore", location.url + "/")
        wait_until(
            lambda: "hash ranges" in get_operation(target, operation_id)["activity"], "tasks"
        )
        restart_copier_and_coordinator(target)
        assert get_operation(target, operation_id)["state"] == "running"
    restore = wait_for_operation(target, operation_id)["restore"]
    assert export_lines(target) == earlier_lines
    assert restore["inserted"] == backup["events"] == len(earlier_lines)
    assert fault_counts.keys() == {*FAULTS, "cut_second_chunk", "failed_completion"}
    location.wait_until_idle()


def test_prune_keeps_the_parts_and_the_erasures_that_a_restore_needs(
    source, target, location, proxy, server, tmp_path
):
    proxy.page_size = 2
    api, erased_events = source.get_api(), make_batch(3)
    api.save_events(erased_events)
    first = run_operation(source, "backup", location.url)["backup"]
    erase_shipments(api, [event["shipment_id"] for event in erased_events])
    earlier_lines = export_lines(source)
    api.save_events(make_batch(3))
    second = run_operation(source, "backup", location.url)["backup"]
    assert location.list_names() == [first["name"], second["name"]]

    foreign_keys = [f"{location.prefix}/parts/00/notes", f"{location.prefix}-copy/parts/upload"]
    server.call_bucket("PUT", foreign_keys[0], body=b"text")
    for key in foreign_keys[1], *(f"{location.prefix}/parts/00/{index}" for index in range(5)):
        server.call_bucket("POST", key, {"uploads": ""})
    deletion = location.run_command("delete", second["name"])
    assert deletion["deleted"] == [second["name"]]
    assert deletion["removed_files"] > 1
    assert len(location.list_keys("parts")) == first["parts"] + 1
    assert server.list_uploads(location.prefix) == foreign_keys[1:]

    restore = run_operation(target, "restore", location.url)["restore"]
    assert (restore["name"], restore["duplicates"]) == (first["name"], len(erased_events))
    assert export_lines(target) == earlier_lines

    third = run_operation(source, "backup", location.url)["backup"]
    assert location.run_command("prune", "--keep=1")["deleted"] == [first["name"]]
    assert len(location.list_keys("parts")) == third["parts"] + 1
    server.download_directory(location.prefix, tmp_path / "copy")
    assert run_waybill_json("backup", "verify", tmp_path / "copy")["ok"]


def test_backup_repairs_a_damaged_or_missing_object(target, location, server):
    save_bulk_events(target)
    run_operation(target, "backup", location.url)
    key = max(location.list_keys("parts"), key=lambda key: len(server.call_bucket("GET", key)))
    content = bytearray(server.call_bucket("GET", key))
    content[len(content) // 2] ^= 1
    for method, body in ("PUT", bytes(content)), ("DELETE", b""):
        server.call_bucket(method, key, body=body)
        [report] = location.run_command("verify", expected_exit_code=1)["backups"]
        assert [key in error for error in report["errors"]] == [True]
        run_operation(target, "backup", location.url, "--verify-all")
        assert location.run_command("verify")["ok"]


@pytest.mark.parametrize("subdirectory", ["parts", "manifests", "backups"])
def test_delayed_completion_publishes_nothing_after_a_forced_prune(
    source, location, proxy, subdirectory
):
    is_held, is_released = threading.Event(), threading.Event()

    def hold_completions(request):
        if request.is_completion() and f"{location.prefix}/{subdirectory}/" in request.path:
            is_held.set()
            is_released.wait(TIMEOUT_SECONDS)

    proxy.choose_fault = hold_completions
    operation_id = submit_operation(source, "backup", location.url)
    assert is_held.wait(TIMEOUT_SECONDS)
    arguments = "backup", "prune", location.url, *location.flags
    assert "running backup" in run_waybill(*arguments, expected_exit_code=1).stderr
    run_waybill(*arguments, "--force")
    is_released.set()
    wait_for_operation(source, operation_id, "failed")
    location.wait_until_idle()
    assert not any(map(location.list_keys, ["parts", "manifests", "backups"]))


@pytest.mark.parametrize("is_lock_broken", [True, False], ids=["forced_prune", "retried_request"])
def test_delayed_removal_spares_the_next_backup(target, location, proxy, is_lock_broken):
    """The next backup needs the parts that the delayed request removes."""
    save_bulk_events(target)
    first = run_operation(target, "backup", location.url)["backup"]
    keys = location.list_keys("parts")
    is_held, is_released = threading.Event(), threading.Event()

    def hold_first_removal_of_parts(request):
        if "delete" in request.query and not location.list_keys("manifests"):
            proxy.choose_fault = lambda request: None
            is_held.set()
            if not is_lock_broken:
                return FAULTS["gateway_error"]
            is_released.wait(TIMEOUT_SECONDS)
        return None

    proxy.choose_fault = hold_first_removal_of_parts
    with concurrent.futures.ThreadPoolExecutor() as executor:
        arguments = "backup", "delete", location.url, first["name"], *location.flags
        deletion = executor.submit(run_waybill, *arguments, expected_exit_code=None)
        assert is_held.wait(TIMEOUT_SECONDS)
        if is_lock_broken:
            location.run_command("prune", "--force")
        else:
            assert deletion.result().returncode == 0
        assert location.list_keys("parts") == []
        run_operation(target, "backup", location.url)
        is_released.set()
        deletion.result()
    for key in keys:  # The latest effect that any request of the deletion can have.
        location.server.call_bucket("DELETE", key)
    assert location.run_command("verify")["ok"]

    location.run_command("prune")
    earlier_keys = location.list_keys("parts")
    third = run_operation(target, "backup", location.url)["backup"]
    assert third["reused_parts"] > 0
    assert len(location.list_keys("parts")) == len(earlier_keys) + third["copied_parts"]
    location.run_command("prune", "--keep=1")
    restore = run_operation(target, "restore", location.url)["restore"]
    assert restore["duplicates"] == first["events"]


@pytest.mark.parametrize("is_pruned", [False, True], ids=["kept", "pruned"])
def test_descriptor_that_appears_after_a_cancellation_breaks_no_restore(
    target, location, proxy, server, is_pruned
):
    target.get_api().save_events(make_batch(10))
    run_operation(target, "backup", location.url)
    [earlier_key] = location.list_keys("backups")
    is_held, is_released = threading.Event(), threading.Event()
    descriptors = {}

    def delay_descriptor(request):
        """Let the upload complete, and hide the object before the node's next request."""
        # The coordinator's check of the previous backup sends requests too, but lists no locks.
        if not request.query.get("prefix", "").endswith("/locks/"):
            return
        if descriptors or not (keys := set(location.list_keys("backups")) - {earlier_key}):
            return
        [key] = keys
        descriptors[key] = server.call_bucket("GET", key)
        server.call_bucket("DELETE", key)
        is_held.set()
        is_released.wait(TIMEOUT_SECONDS)

    proxy.choose_fault = delay_descriptor
    operation_id = submit_operation(target, "backup", location.url)
    assert is_held.wait(TIMEOUT_SECONDS)
    assert "may be complete" in cancel_operation(target, operation_id)["error"]
    is_released.set()
    if is_pruned:
        location.run_command("prune")
    [(key, content)] = descriptors.items()
    server.call_bucket("PUT", key, body=content)
    location.run_command("prune", "--keep=1")
    assert run_operation(target, "restore", location.url)["restore"]["duplicates"] == 10
    run_operation(target, "backup", location.url)
    assert location.run_command("verify", *location.list_names())["ok"]
    location.wait_until_idle()


def test_repeated_lock_requests_create_no_lock(source, location, proxy, monkeypatch):
    """Any request may have had a first attempt that the bucket applies much later."""
    forward_request, lock_requests = proxy.forward_request, []

    def record_lock_request(request, body):
        if request.method in ("PUT", "POST") and request.path.endswith(("-backup", "-deletion")):
            lock_requests.append((request, body))
        return forward_request(request, body)

    monkeypatch.setattr(proxy, "forward_request", record_lock_request)
    run_operation(source, "backup", location.url)
    location.run_command("prune")
    assert len({request.path for request, _ in lock_requests}) == 2
    for request, body in lock_requests:
        forward_request(request, body)
    assert [key for key in location.list_keys("locks") if not key.endswith("-released")] == []


def test_refusal_is_not_reported_as_damage(target, location, proxy):
    target.get_api().save_events(make_batch(10))
    run_operation(target, "backup", location.url)
    for subdirectory in "parts", "manifests":
        proxy.choose_fault = lambda request, name=subdirectory: (
            (400, format_error("ExpiredToken")) if f"/{name}/" in request.path else None
        )
        result = run_waybill(
            "backup", "verify", location.url, *location.flags, expected_exit_code=1
        )
        for text in result.stdout + result.stderr, get_failure(target, "restore", location.url):
            assert "ExpiredToken" in text
            assert "damaged" not in text.lower()


def test_archived_object_stops_neither_a_restore_nor_a_backup(source, location, proxy):
    run_operation(source, "backup", location.url)
    keys = location.list_keys("parts")
    uploaded_paths = set()

    def refuse_archived_objects(request):
        if request.is_completion():
            uploaded_paths.add(request.path)
        is_archived = request.path.endswith(tuple(keys)) and request.path not in uploaded_paths
        is_refused = is_archived and request.method == "GET"
        return (403, format_error("InvalidObjectState")) if is_refused else None

    proxy.choose_fault = refuse_archived_objects
    result = run_waybill("backup", "verify", location.url, *location.flags, expected_exit_code=1)
    assert "UNREADABLE" in result.stdout
    assert "events were restored" in get_failure(source, "restore", location.url)
    run_operation(source, "backup", location.url)
    assert location.run_command("verify")["ok"]


def test_cancelled_backup_leaves_no_upload(source, location):
    with limit_transfers(source, "256KiB/s"):
        operation_id = submit_operation(source, "backup", location.url)
        wait_for_progress(source, operation_id)
        assert location.server.list_uploads(location.prefix)
        cancel_operation(source, operation_id)
    location.wait_until_idle()
    assert location.list_names() == []


def test_backups_of_earlier_releases_restore_from_a_bucket(target, server):
    for path in sorted(GOLDEN_DIRECTORY.glob("*/backup")):
        prefix = f"release-{path.parent.name}"
        server.upload_directory(path, prefix)
        url = f"s3://{BUCKET}/{prefix}"
        assert run_waybill_json("backup", "verify", url, *server.make_flags())["ok"]
        restore = run_operation(target, "restore", url, *server.make_flags())["restore"]
        assert restore["inserted"] + restore["duplicates"] == restore["events"] > 0
        assert_holds_golden_events(target)


@pytest.fixture
def private_proxy(server):
    """It sees no request of source, whose nodes read their last backup every 10 s."""
    with run_s3_proxy(server) as proxy:
        yield proxy


def test_wrong_settings_fail_at_once_and_reveal_no_secret(
    new_cluster, private_proxy, server, tmp_path
):
    cluster, proxy, path = new_cluster, private_proxy, tmp_path / "credentials"
    location = Location(server, proxy)
    wrong_key, token = secrets.token_hex(20), secrets.token_hex(20)
    server.configure_nodes(cluster, proxy.url, path)
    cluster.bring_up("--shards", 1)

    def assert_fails(url, cause):
        flags = server.make_flags(proxy.url, path)
        for command in "backup", "restore":
            proxy.requests.clear()
            assert cause in get_failure(cluster, command, url)
            assert len(proxy.requests) <= 8, "a permanent error was retried"
            assert cause in get_refusal(cluster, command, url, *flags)
        for command in "list", "verify", "prune":
            error = run_waybill("backup", command, url, *flags, expected_exit_code=1).stderr
            assert cause in error
            assert not any(text in error for text in (wrong_key, token, server.secret_key))

    assert_fails(location.url, f"cannot use s3_credentials_file {path}")
    path.write_text(f"{wrong_key}\n")
    assert_fails(location.url, "line 1")
    write_credentials(path, wrong_key, extra_lines=f"aws_session_token = {token}\n")
    assert_fails(location.url, "SignatureDoesNotMatch")
    assert proxy.requests[-1].headers["x-amz-security-token"] == token
    write_credentials(path, server.secret_key)
    assert_fails("s3://absent-bucket/prefix", "NoSuchBucket")
    server.call_bucket("PUT", "occupied/notes", body=b"text")
    assert "neither empty" in get_failure(cluster, "backup", f"s3://{BUCKET}/occupied")

    run_operation(cluster, "backup", location.url)  # The nodes have not restarted.
    assert_has_no_secret(cluster, wrong_key, token, server.secret_key)


def create_authority(path):
    arguments = "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", f"/CN={path.stem}"
    path.write_text(run_openssl(*arguments, "-keyout", "-"))
    return path


def test_https_needs_a_valid_certificate_and_survives_faults(new_cluster, server, tmp_path):
    cluster, ca_path = new_cluster, create_authority(tmp_path / "ca.pem")
    other_ca_path, path = create_authority(tmp_path / "other.pem"), tmp_path / "identity.pem"
    for identity_options, flags in [
        ({}, []),
        ({}, [f"--s3-ca-file={other_ca_path}"]),
        ({"names": "DNS:other.invalid"}, [f"--s3-ca-file={ca_path}"]),
        ({"day_count": -1}, [f"--s3-ca-file={ca_path}"]),
    ]:
        with run_s3_proxy(server, issue_identity(path, ca_path, **identity_options)) as proxy:
            location = Location(server, proxy)
            arguments = "backup", "list", location.url, *location.flags, *flags
            assert "certificate" in run_waybill(*arguments, expected_exit_code=1).stderr
            assert proxy.requests == []

    with run_s3_proxy(server, issue_identity(path, ca_path)) as proxy:
        server.configure_nodes(cluster, proxy.url)
        with (cluster.directory / "node.toml").open("a") as file:
            file.write(f's3_ca_file = "{ca_path}"\n')
        cluster.bring_up("--shards", 1)
        event_count = len(save_bulk_events(cluster))
        location, fault_counts = Location(server, proxy), collections.Counter()
        proxy.choose_fault = make_random_faults(1, fault_counts)
        run_operation(cluster, "backup", location.url)
        assert location.run_command("verify", f"--s3-ca-file={ca_path}")["ok"]
        restore = run_operation(cluster, "restore", location.url)["restore"]
        assert (restore["duplicates"], restore["inserted"]) == (event_count, 0)
        assert fault_counts["failed_completion"] > 0


def test_server_refuses_a_wrong_key(server, tmp_path):
    for cause, arguments in {
        "SignatureDoesNotMatch": ["wrong"],
        "InvalidAccessKeyId": [server.secret_key, "unknown"],
    }.items():
        flags = server.make_flags(None, write_credentials(tmp_path / "credentials", *arguments))
        result = run_waybill("backup", "list", f"s3://{BUCKET}", *flags, expected_exit_code=1)
        assert cause in result.stderr


def test_commands_name_a_missing_or_invalid_setting(server, base_port):
    def get_error(url, *flags, exit_code=1):
        error = run_waybill("backup", "list", url, *flags, expected_exit_code=exit_code).stderr
        assert "password" not in error
        return error

    url = f"s3://{BUCKET}/prefix"
    assert "--s3-endpoint" in get_error(url)
    assert "has no default" in get_error(url, *server.make_flags()[1:])
    assert "--s3-credentials-file" in get_error(url, *server.make_flags()[:1])
    for endpoint in f"{server.url}/{BUCKET}", f"http://user:password@127.0.0.1:{server.port}":
        assert "without a user, a bucket or a path" in get_error(url, *server.make_flags(endpoint))
    assert "connect" in get_error(url, *server.make_flags(f"http://127.0.0.1:{base_port}"))
    assert "needs an https://" in get_error(url, *server.make_flags(), "--s3-ca-file=ca.pem")
    assert "3 to 63" in get_error(f"s3://key:password@{BUCKET}/prefix", exit_code=2)
    assert "no empty name" in get_error(f"{url}/../other", exit_code=2)


def test_bucket_and_partial_restore_need_a_finalize_and_an_endpoint(new_cluster, tmp_path):
    cluster, url = new_cluster, f"s3://{BUCKET}/prefix"
    start_previous_release(cluster, "--shards", 1)
    replace_binary(cluster)
    assert "finalize" in get_refusal(cluster, "backup", url)
    assert "finalize" in get_refusal(cluster, "restore", tmp_path, "--shipment=S1")
    finalize_upgrade(cluster)
    wait_until(lambda: cluster.get_status()["healthy"], "a healthy cluster")
    assert "s3_endpoint" in get_failure(cluster, "backup", url)
