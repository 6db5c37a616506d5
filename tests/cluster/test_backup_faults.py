"""Random faults during backups and restores. See --fault-seeds and --fault-duration."""

import pytest

from harness.backup_faults import (
    DAMAGE_MESSAGE,
    BackupFaultInjector,
    assert_backup_is_intact,
    run_backup_with_paused_copier,
)
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.operations import save_bulk_events
from harness.recorded_load import record_load
from harness.scenarios import wait_until_verified


def test_random_faults_during_backups(isolated_cluster, seed, pytestconfig, tmp_path):
    snapshot_directory = isolated_cluster.directory / "snapshots"
    snapshot_directory.mkdir()
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        with record_load(isolated_cluster, seed) as load:
            injector = BackupFaultInjector(load, seed, snapshot_directory, target)
            injector.inject_faults(pytestconfig.getoption("--fault-duration"))


def test_paused_copier_detects_a_recreated_download(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--binary", f"{BINARY_PATH}_recreated_download")
    save_bulk_events(new_cluster)
    run_backup_with_paused_copier(new_cluster, tmp_path / "backups")
    wait_until_verified(new_cluster)
    with pytest.raises(AssertionError, match=DAMAGE_MESSAGE):
        assert_backup_is_intact(tmp_path / "backups")
