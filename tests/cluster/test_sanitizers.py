"""Runs nodes and coordinators that were built with a sanitizer. Any report fails the test."""

import shutil
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH
from harness.load import run_load
from harness.recorded_load import record_load
from harness.waiting import wait_until

SUPPRESSIONS_PATH = Path(__file__).with_name("tsan_suppressions.txt")
RUNTIME_SYMBOLS = {"tsan": b"__tsan_init", "asan": b"__asan_init"}


def wait_for_merge_of_merges(cluster):
    def has_merged():
        parts = cluster.run_json_command(
            "parts", "--shard", cluster.get_status()["shards"][0]["id"]
        )
        return any(part["level"] >= 2 for part in parts["parts"])

    wait_until(has_merged, "a part of level 2")


def run_scenario(cluster, output_directory):
    endpoints = [node["http_url"] for node in cluster.list_processes("node").values()]
    with (
        record_load(cluster, has_other_events=True) as load,
        run_load(endpoints, output_directory),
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
    cluster.run_command("local", "down")


@pytest.mark.parametrize("sanitizer", RUNTIME_SYMBOLS)
def test_cluster_has_no_sanitizer_report(new_cluster, tmp_path, monkeypatch, sanitizer):
    binary_path = Path(f"{BINARY_PATH.parent}-{sanitizer}/waybill")
    if not binary_path.is_file():
        pytest.skip(f"{binary_path} is missing; `./waybill test` builds it")
    assert RUNTIME_SYMBOLS[sanitizer] in binary_path.read_bytes()
    log_option = f"log_path='{tmp_path}/report'"
    monkeypatch.setenv("TSAN_OPTIONS", f"{log_option} suppressions='{SUPPRESSIONS_PATH}'")
    monkeypatch.setenv("ASAN_OPTIONS", log_option)
    monkeypatch.setenv("UBSAN_OPTIONS", f"{log_option} print_stacktrace=1")
    try:
        new_cluster.bring_up("--shards", 1, "--binary", binary_path)
        run_scenario(new_cluster, tmp_path)
    finally:
        reports = [path.read_text() for path in sorted(tmp_path.glob("report.*"))]
        assert not reports, f"{len(reports)} processes reported; the first:\n{reports[0][:8000]}"
