"""Backups, restores and retention changes that must fail rather than do a part of their job."""

import json
import os
import shlex
import shutil

import pytest

from harness.backups import get_failure, list_backup_names
from harness.commands import BINARY_PATH, run_waybill
from harness.operations import (
    cancel_operation,
    get_refusal,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
)
from harness.power_loss import find_skip_reason

SKIP_REASON = find_skip_reason()


def test_restore_of_the_latest_does_not_join_a_running_one(shared_cluster, tmp_path):
    save_bulk_events(shared_cluster)
    run_operation(shared_cluster, "backup", tmp_path / "backups")
    with limit_transfers(shared_cluster):
        operation_id = submit_operation(shared_cluster, "restore", tmp_path / "backups")
        refusal = get_refusal(shared_cluster, "restore", tmp_path / "backups")
        cancel_operation(shared_cluster, operation_id)
    assert f"operation {operation_id} " in refusal


def test_directory_that_is_not_utf8_is_refused(shared_cluster, tmp_path):
    directory = tmp_path / os.fsdecode(b"caf\xe9")
    result = shared_cluster.run_command("backup", directory, "--wait", expected_exit_code=1)
    assert "not valid UTF-8" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_prune_reads_its_count_as_decimal(shared_cluster, tmp_path):
    directory = tmp_path / "backups"
    run_operation(shared_cluster, "backup", directory)
    [name] = list_backup_names(directory)
    for year in range(2001, 2011):
        for path in [*directory.glob(f"backups/{name}*"), *directory.glob(f"manifests/{name}*")]:
            shutil.copy(path, path.with_name(f"{year}{path.name[4:]}"))
    run_waybill("backup", "prune", directory, "--keep", "010")
    assert len(list_backup_names(directory)) == 10


@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
def test_restore_names_a_node_that_sees_an_outdated_copy(cluster, tmp_path):
    directory, copy_path, wrapper = tmp_path / "backups", tmp_path / "copy", tmp_path / "wrapper"
    run_operation(cluster, "backup", directory)
    shutil.copytree(directory, copy_path)
    [old_name] = list_backup_names(directory)
    cluster.run_command("erase", "S1")
    run_operation(cluster, "backup", directory)
    mount = shlex.join(["mount", "--bind", str(copy_path), str(directory)])
    script = shlex.quote(f'{mount} && exec {shlex.quote(str(BINARY_PATH))} "$@"')
    wrapper.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {script} sh "$@"\n')
    wrapper.chmod(0o755)
    cluster.run_command("local", "stop", "node-0")
    cluster.run_command("local", "start", "node-0", "--binary", wrapper)
    cluster.wait_until_healthy()
    for names in [], [old_name]:
        assert "node-0" in get_failure(cluster, "restore", directory, *names)


def test_location_with_a_scheme_is_refused(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    location = "gs://backups/waybill"
    for command in ("backup", "restore"):
        result = shared_cluster.run_command(command, location, "--wait", expected_exit_code=2)
        assert "has a URL scheme" in result.stderr
        for directory in (location, f"{tmp_path}/{location}"):
            body = json.dumps({"kind": command, "directory": directory})
            response = shared_cluster.get_api().send_request(
                "POST", "/v1/operations", body, {"Content-Type": "application/json"}
            )
            assert "has a URL scheme" in response.parse_error(400)["message"]
    for command, *names in (["list"], ["verify"], ["prune"], ["delete", "name"]):
        result = run_waybill("backup", command, "s3:backups", *names, expected_exit_code=2)
        assert "has a URL scheme" in result.stderr
    assert list(tmp_path.iterdir()) == []
    run_operation(shared_cluster, "backup", "./daily:1")
    assert list_backup_names(tmp_path / "daily:1")
