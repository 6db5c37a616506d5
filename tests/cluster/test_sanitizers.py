"""Runs nodes and coordinators that were built with a sanitizer. Any report fails the test."""

import concurrent.futures
import shutil
from pathlib import Path

import pytest

from harness.api import retry_request
from harness.commands import BINARY_PATH, run_waybill, start_command
from harness.events import make_batch
from harness.input_formats import CONTENT_TYPES, FILE_SUFFIXES, compress_bytes, encode_events
from harness.load import run_load
from harness.operations import run_operation
from harness.recorded_load import record_load
from harness.waiting import wait_until

SUPPRESSIONS_PATH = Path(__file__).with_name("tsan_suppressions.txt")
RUNTIME_SYMBOLS = {"tsan": b"__tsan_init", "asan": b"__asan_init"}
FORMAT_EVENT_COUNT = 1000


@pytest.fixture(params=[pytest.param("tsan", marks=pytest.mark.soak), "asan"])
def binary_path(request, tmp_path, monkeypatch):
    """A sanitized binary. List it before new_cluster, so that reports at exit count too."""
    path = Path(f"{BINARY_PATH.parent}-{request.param}/waybill")
    if not path.is_file():
        pytest.skip(f"{path} is missing; `./waybill test` or `./waybill soak` builds it")
    assert RUNTIME_SYMBOLS[request.param] in path.read_bytes()
    log_option = f"log_path='{tmp_path}/report'"
    monkeypatch.setenv("TSAN_OPTIONS", f"{log_option} suppressions='{SUPPRESSIONS_PATH}'")
    monkeypatch.setenv("ASAN_OPTIONS", log_option)
    monkeypatch.setenv("UBSAN_OPTIONS", f"{log_option} print_stacktrace=1")
    yield path
    reports = [report.read_text() for report in sorted(tmp_path.glob("report.*"))]
    assert not reports, f"{len(reports)} processes reported; the first:\n{reports[0][:8000]}"


def wait_for_merge_of_merges(cluster):
    def has_merged():
        parts = cluster.run_json_command(
            "parts", "--shard", cluster.get_status()["shards"][0]["id"]
        )
        return any(part["level"] >= 2 for part in parts["parts"])

    wait_until(has_merged, "a part of level 2")


def test_failovers_have_no_sanitizer_report(binary_path, new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", binary_path)
    endpoints = [node["http_url"] for node in cluster.list_processes("node").values()]
    with (
        record_load(cluster, has_other_events=True) as load,
        run_load(endpoints, tmp_path),
    ):
        wait_for_merge_of_merges(cluster)
        # In turn, so that the writer and the appending coordinator fail, whichever they are.
        for index in range(3):
            names = [f"node-{index}", f"coordinator-{index}", f"etcd-{index}"]
            if index == 0:
                cluster.kill_processes(*names)
            else:
                cluster.run_command("local", "stop", *names)
            if index == 2:
                shutil.rmtree(load.nodes[names[0]]["data_dir"])
                load.record_quarantine(names[0])
            load.wait_for_service()
            cluster.start_processes(*names)
            cluster.wait_until_healthy()


def save_and_query_events(api, format_name, encoding):
    """Save new events in one input format, and check two queries of them."""
    where = {"customer_id": f"{format_name}-{encoding}"}
    events = make_batch(FORMAT_EVENT_COUNT, weight_kg=1.5, **where)
    body = compress_bytes(encode_events(events, format_name).encode(), encoding)
    headers = {"Content-Encoding": encoding}
    retry_request(lambda: api.post_body(body, CONTENT_TYPES[format_name], headers)).parse_json()

    def run_query(**members):
        query = {"where": where, **members}
        return api.run_query("/v1/query", query, consistency="strong").parse_json()

    assert run_query(group_by=["status"], aggregates=["sum:weight_kg"])["rows"] == [
        {"status": "in_transit", "sum:weight_kg": 1.5 * FORMAT_EVENT_COUNT}
    ]
    assert run_query(limit=FORMAT_EVENT_COUNT)["events"] == events


def test_secured_cluster_has_no_sanitizer_report(binary_path, new_cluster, tmp_path):
    cluster, backup_directory = new_cluster, tmp_path / "backups"
    cluster.directory.mkdir()
    (cluster.directory / "coordinator.toml").write_text("network_threads = 2\n")
    cluster.bring_up("--shards", 1, "--secure", "--binary", binary_path)
    api = cluster.get_api()
    with record_load(cluster, has_other_events=True):
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            futures = [
                executor.submit(save_and_query_events, api, format_name, encoding)
                for format_name in CONTENT_TYPES
                for encoding in FILE_SUFFIXES
            ]
        for future in futures:
            future.result()
        run_waybill("certs", "renew", "--ca-dir", cluster.directory / "tls")
        key = cluster.create_key("read")["key"]
        assert api.copy_with_key(key).get_response("/metrics").status_code == 200
        backup = run_operation(cluster, "backup", backup_directory)["backup"]
        cluster.kill_processes("node-1", "coordinator-0")
        cluster.start_processes("node-1", "coordinator-0")
        cluster.wait_until_healthy()
    restore = run_operation(cluster, "restore", backup_directory)["restore"]
    assert (restore["inserted"], restore["duplicates"]) == (0, backup["events"])
    shutil.rmtree(backup_directory)

    # make_batch dates its events long before the cutoff.
    max_row_count = api.count_events() - len(futures) * FORMAT_EVENT_COUNT
    cluster.run_command("retention", "set", "3d", "--yes")
    wait_until(
        lambda: cluster.get_status()["shards"][0]["row_count"] <= max_row_count,
        "the removal of the expired events",
    )


def test_closed_standard_descriptors_have_no_sanitizer_report(binary_path, tmp_path):
    """The process reopens them before the static initializers, and so before main."""
    command_line = ["sh", "-c", 'exec "$0" --version <&- 2>&-', binary_path]
    with start_command(tmp_path / "version", command_line) as command:
        command.wait_for_exit()
    assert command.read_stdout() == run_waybill("--version").stdout
