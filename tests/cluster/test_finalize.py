"""The version gate, with the previous release on its other side."""

import concurrent.futures
import itertools
import os
import random
import re
import shutil
import signal
import socket
import time

import pytest

from harness import disk_faults
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, start_waybill
from harness.etcd import erase_etcd
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.events import make_batch, make_event, sort_events
from harness.operations import forget_node
from harness.recorded_load import record_load
from harness.releases import (
    CURRENT_PART_FORMAT,
    CURRENT_VERSION,
    PREVIOUS_PART_FORMAT,
    PREVIOUS_VERSION,
    get_previous_binary,
)
from harness.rpc import call_method
from harness.single_shard import list_entries, save_merged_part
from harness.upgrades import (
    finalize_upgrade,
    has_current_metadata,
    list_outdated_processes,
    list_part_formats,
    read_metadata_formats,
    replace_binary,
    restart_processes,
    start_previous_release,
    wait_for_registration,
)
from harness.waiting import TIMEOUT_SECONDS, wait_until


@pytest.fixture
def cluster(new_cluster):
    """Every process runs the new binary, before finalize. node-3 has no replica."""
    start_previous_release(new_cluster, "--shards", 1, "--spare-nodes", 1)
    replace_binary(new_cluster)
    wait_until(lambda: not list_outdated_processes(new_cluster), "every registration")
    return new_cluster


def get_blocking_names(cluster):
    error = cluster.run_command("upgrade", "finalize", expected_exit_code=1).stderr
    assert cluster.get_status()["cluster_version"] == PREVIOUS_VERSION
    return {name for name in cluster.list_processes() if name in error}


def start_finalize(cluster, output_prefix):
    return start_waybill(output_prefix, "upgrade", "finalize", "--dir", cluster.directory)


def wait_for_refusal(cluster, name):
    """Wait for the exit of a process, and return its last log line."""
    wait_until(lambda: name not in cluster.get_pids(), f"the exit of {name}")
    return cluster.read_log(name).splitlines()[-1]


def test_finalize_of_an_old_cluster_names_every_process(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    names = new_cluster.list_processes().keys() - new_cluster.list_processes("etcd").keys()
    wait_until(lambda: list_outdated_processes(new_cluster) == names, "every registration")
    assert get_blocking_names(new_cluster) == names


def test_finalize_names_outdated_processes_that_are_up_or_down(cluster):
    old_names = {"coordinator-1", "node-3"}
    restart_processes(cluster, get_previous_binary(), *old_names)
    api = cluster.get_api()
    assert get_blocking_names(cluster) == old_names
    assert "node-3" in api.run_query("/v1/upgrade/finalize", {}).parse_error(409)["message"]
    assert b"waybill_cluster_outdated_processes 2" in api.get_response("/metrics/cluster").body
    assert "a newer binary for 2 of" in cluster.run_command("upgrade", "status").stdout

    cluster.run_command("local", "stop", *old_names)
    assert get_blocking_names(cluster) == old_names
    restart_processes(cluster, BINARY_PATH, "coordinator-1")
    assert get_blocking_names(cluster) == {"node-3"}
    forget_node(cluster, "node-3")
    assert "waybill upgrade finalize" in cluster.run_command("status").stdout
    assert b"waybill_cluster_finalize_pending 1" in api.get_response("/metrics/cluster").body
    for _ in range(2):
        assert finalize_upgrade(cluster)["cluster_version"] == CURRENT_VERSION
    assert "finalize" not in cluster.run_command("status").stdout


def test_old_release_refuses_to_start_after_finalize_and_changes_nothing(cluster):
    old_binary = get_previous_binary()
    with record_load(cluster) as load:
        cluster.run_command("local", "stop", "node-2")
        finalize_upgrade(cluster)
        pids = cluster.get_pids()
        arguments = ("local", "upgrade", "--binary", old_binary)
        assert "cannot roll back" in cluster.run_command(*arguments, expected_exit_code=1).stderr
        assert cluster.get_pids() == pids
        topology_path = cluster.get_data_directory("node-1") / "TOPOLOGY"
        wait_until(lambda: read_metadata_formats(topology_path) == [4], "a stored finalize")

        for name, expected_message in [
            ("node-2", "versions 1 to 3, but the cluster has version 4"),
            ("node-1", "has format 4; this binary reads up to 3"),
            ("coordinator-0", "version 4, but this binary reads versions up to 3"),
        ]:
            cluster.run_command("local", "stop", name)
            files = disk_faults.describe_directory(cluster.get_data_directory(name))
            cluster.run_command("local", "start", name, "--binary", old_binary)
            assert expected_message in wait_for_refusal(cluster, name)
            assert disk_faults.describe_directory(cluster.get_data_directory(name)) == files
            assert list_outdated_processes(cluster) == set()
            cluster.bring_up("--binary", BINARY_PATH)
            load.wait_for_service()


def test_running_node_adopts_the_new_metadata_format(cluster):
    directory = cluster.get_data_directory("node-0")
    finalize_upgrade(cluster)
    cluster.get_api().save_events(make_batch(10))
    (directory / "parts/stray").write_text("stray")
    cluster.run_command("verify", expected_exit_code=None)
    for pattern in ("TOPOLOGY", "manifests/*[0-9]", "quarantine/*.record"):
        wait_until(
            lambda pattern=pattern: any(
                4 in read_metadata_formats(path) for path in directory.glob(pattern)
            ),
            f"format 4 in {pattern}",
        )


@pytest.mark.parametrize("name", ["node-1", "coordinator-1"])
def test_either_finalize_or_a_rollback_wins(cluster, tmp_path, name):
    """Each round that the rollback wins delays the next rollback further."""
    with record_load(cluster) as load, concurrent.futures.ThreadPoolExecutor(1) as executor:

        def run_delayed_finalize():
            time.sleep(0.1)
            return cluster.run_command("upgrade", "finalize", expected_exit_code=None)

        for round_index in itertools.count():
            cluster.run_command("local", "stop", name)
            finalize = executor.submit(run_delayed_finalize)
            time.sleep(0.025 * round_index)
            cluster.run_command("local", "start", name, "--binary", get_previous_binary())
            has_finalized = finalize.result().returncode == 0
            load.add_note(f"round {round_index}: has_finalized={has_finalized}")
            expected_version = CURRENT_VERSION if has_finalized else PREVIOUS_VERSION
            assert cluster.get_status()["cluster_version"] == expected_version
            if has_finalized:
                break
            assert name in finalize.result().stderr
            wait_for_registration(cluster, name, is_outdated=True)
            cluster.wait_until_healthy()
            restart_processes(cluster, BINARY_PATH, name)
        assert f"version {CURRENT_VERSION}" in wait_for_refusal(cluster, name)
        cluster.bring_up("--binary", BINARY_PATH)


def test_crash_during_finalize_leaves_it_done_or_not_done(cluster, tmp_path, seed):
    """Each round crashes later than the one before, until the finalize has committed."""
    with record_load(cluster) as load:
        delay_seconds = random.Random(seed).uniform(0.02, 0.04)
        versions = {PREVIOUS_VERSION}
        while versions == {PREVIOUS_VERSION}:
            assert not has_current_metadata(cluster)
            assert list_part_formats(cluster) == {PREVIOUS_PART_FORMAT}
            pids = cluster.get_pids()
            with start_finalize(cluster, tmp_path / "finalize"):
                time.sleep(delay_seconds)
                for pid in pids.values():
                    os.kill(pid, signal.SIGKILL)
            cluster.bring_up()
            load.wait_for_service()
            versions = {get_node_version(cluster, name) for name in load.nodes}
            load.add_note(f"cluster versions {versions} after a crash at {delay_seconds:.3f} s")
            delay_seconds *= 2
        assert versions == {CURRENT_VERSION}
        wait_until(lambda: has_current_metadata(cluster), "the new format")
        wait_until(lambda: CURRENT_PART_FORMAT in list_part_formats(cluster), "the new part format")


def get_node_version(cluster, name):
    metrics = cluster.get_api(name).get_response("/metrics").body.decode()
    return int(re.search(r"^waybill_cluster_version (\d+)", metrics, re.MULTILINE)[1])


def test_recover_keeps_the_cluster_version(cluster):
    with record_load(cluster) as load:
        erase_etcd(cluster)
        cluster.run_command("recover")
        assert cluster.get_status()["cluster_version"] == PREVIOUS_VERSION
        replace_binary(cluster, get_previous_binary())
        load.wait_for_service()

        replace_binary(cluster)
        cluster.run_command("local", "stop", "node-2")  # It misses the finalize.
        finalize_upgrade(cluster)
        load.wait_for_service()
        erase_etcd(cluster)
        cluster.start_processes("node-2")
        cluster.run_command("recover")
        assert cluster.get_status()["cluster_version"] == CURRENT_VERSION


def test_old_release_answers_an_unknown_message_with_an_error(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    for name in ("node-0", "coordinator-0"):
        host, port = new_cluster.list_processes()[name]["rpc_address"].split(":")
        with socket.create_connection((host, port), TIMEOUT_SECONDS) as connection:
            assert "message version 4 is not supported" in call_method(connection, 4, 100)
            assert "does not serve method 600" in call_method(connection, 3, 600)
    new_cluster.wait_until_healthy()


def test_two_etcd_members_resume_after_a_finalize_beside_older_launchers(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    names = [*cluster.list_processes("node"), *cluster.list_processes("coordinator")]
    restart_processes(cluster, BINARY_PATH, *names)
    refusal = cluster.run_command("upgrade", "finalize", expected_exit_code=1).stderr
    for member in cluster.list_processes("etcd").values():
        assert member["http_url"].removeprefix("http://") in refusal
    cluster.run_command("local", "stop", "etcd-2")
    api = cluster.get_api()
    api.save_events(make_batch(10))  # Both remaining members then have every record.
    cluster.run_command("local", "stop", "etcd-0", "etcd-1")
    cluster.start_processes("etcd-0", "etcd-1")
    wait_until(lambda: api.post_events(make_batch(1)).status_code == 200, "a write", 20)


def test_finalize_names_a_launcher_that_was_rolled_back(cluster):
    def restart_launcher(binary_path):
        cluster.run_command("local", "stop", "etcd-1")
        cluster.run_command("local", "start", "etcd-1", "--binary", binary_path)
        wait_until_etcd_is_healthy(cluster)

    restart_launcher(get_previous_binary())
    wait_until(lambda: not list_outdated_processes(cluster), "the registrations")
    refusal = cluster.run_command("upgrade", "finalize", expected_exit_code=1).stderr
    address = cluster.list_processes()["etcd-1"]["http_url"].removeprefix("http://")
    assert refusal.strip().endswith(f"members at {address}")
    restart_launcher(BINARY_PATH)
    with cluster.pause_processes("etcd-2"):
        assert finalize_upgrade(cluster)["cluster_version"] == CURRENT_VERSION


def test_finalize_names_a_stopped_launcher_of_the_previous_release(cluster):
    cluster.run_command("local", "stop", "etcd-1")
    cluster.run_command("local", "start", "etcd-1", "--binary", get_previous_binary())
    wait_until_etcd_is_healthy(cluster)
    cluster.run_command("local", "stop", "etcd-1")
    address = cluster.list_processes()["etcd-1"]["http_url"].removeprefix("http://")
    assert address in cluster.run_command("upgrade", "finalize", expected_exit_code=1).stderr
    cluster.start_processes("etcd-1")
    wait_until_etcd_is_healthy(cluster)
    with cluster.pause_processes("etcd-1"):
        cluster.get_api().save_events(make_batch(1))
        assert address in cluster.run_command("upgrade", "finalize", expected_exit_code=1).stderr


def test_previous_release_does_not_call_a_new_part_corrupt(new_cluster, tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        _, [path] = save_merged_part(source, ["node-0"], event_count=10)
        assert list_part_formats(source) == {CURRENT_PART_FORMAT}
        shutil.copy(path, tmp_path)
    cluster, events = new_cluster, make_batch(10)
    start_previous_release(cluster, "--shards", 1)
    cluster.get_api().save_events(events)
    pids = cluster.get_pids()
    shutil.copy(tmp_path / path.name, cluster.get_data_directory("node-0") / "parts")
    cluster.run_command("verify", expected_exit_code=None)
    assert "corrupt" not in [entry["reason"] for entry in list_entries(cluster)]
    assert sort_events(cluster.get_api().export_events()) == sort_events(events)
    assert cluster.get_pids() == pids


def test_scan_keeps_the_rules_of_its_first_page_across_finalize(cluster):
    api = cluster.get_api()
    # As bytes, only the first and the last are within the range.
    times = ["2026-03-01T12:00:00Z", "2026-03-01T09:00:00-05:00", "2026-03-01T13:00:00Z"]
    api.save_events([make_event("A", index, eta=eta) for index, eta in enumerate(times)])
    query = {"where": {"eta": {"gte": "2026-03-01T11:00:00Z"}}, "consistency": "strong"}

    def read_page(**members):
        return api.run_query("/v1/query", query | members).parse_json()

    def read_times(**members):
        return [event["eta"] for event in read_page(**members)["events"]]

    restart_processes(cluster, get_previous_binary(), "node-3")
    old_page = cluster.get_api("node-3").run_query("/v1/query", query | {"limit": 1})
    old_cursor = old_page.parse_json()["next_cursor"]
    wait_until(lambda: read_times() == times[::2], "the byte order on an upgraded gateway")
    mixed_cursor = read_page(limit=1)["next_cursor"]
    restart_processes(cluster, BINARY_PATH, "node-3")
    wait_until(lambda: read_times() == times, "the value order")
    unfinalized_cursor = read_page(limit=1)["next_cursor"]
    finalize_upgrade(cluster)
    new_cursor = read_page(limit=1)["next_cursor"]
    assert read_times(cursor=old_cursor) == times[2:]
    assert read_times(cursor=mixed_cursor) == times[2:]
    assert read_times(cursor=unfinalized_cursor) == times[1:]
    assert read_times(cursor=new_cursor) == times[1:]
