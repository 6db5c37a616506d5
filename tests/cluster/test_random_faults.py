"""Random faults of nodes, coordinators and etcd members. See --fault-seeds and --fault-duration."""

import pytest

from harness.mixed_version_faults import MixedVersionFaultInjector
from harness.network import start_isolated_cluster
from harness.random_faults import FaultInjector, OperationFaultInjector
from harness.recorded_load import record_load
from harness.releases import PREVIOUS_PART_FORMAT, get_previous_binary
from harness.upgrades import (
    finalize_upgrade,
    has_current_metadata,
    list_part_formats,
)


def test_random_faults(isolated_cluster, seed, pytestconfig):
    snapshot_directory = isolated_cluster.directory / "snapshots"
    snapshot_directory.mkdir()
    with record_load(isolated_cluster, seed) as load:
        injector = FaultInjector(load, seed, snapshot_directory)
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))


@pytest.mark.soak
def test_random_faults_during_operations(isolated_cluster_with_spares, seed, pytestconfig):
    snapshot_directory = isolated_cluster_with_spares.directory / "snapshots"
    snapshot_directory.mkdir()
    with record_load(isolated_cluster_with_spares, seed) as load:
        injector = OperationFaultInjector(load, seed, snapshot_directory)
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))


@pytest.mark.soak
def test_random_faults_with_mixed_versions(tmp_path, seed, pytestconfig):
    old_binary = get_previous_binary()
    flags = ("--spare-nodes=3", "--binary", old_binary)
    with (
        start_isolated_cluster(tmp_path / "cluster", 2, *flags) as cluster,
        record_load(cluster, seed) as load,
    ):
        snapshot_directory = cluster.directory / "snapshots"
        snapshot_directory.mkdir()
        injector = MixedVersionFaultInjector(load, seed, snapshot_directory, old_binary)
        injector.upgrade_processes(sorted(injector.roles)[::2])
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))
        assert not has_current_metadata(cluster)
        assert list_part_formats(cluster) == {PREVIOUS_PART_FORMAT}
        injector.upgrade_processes(injector.roles)
        finalize_upgrade(cluster)
