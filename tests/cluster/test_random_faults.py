"""Random faults of nodes, coordinators and etcd members. See --fault-seeds and --fault-duration."""

from harness.random_faults import FaultInjector, OperationFaultInjector
from harness.recorded_load import record_load


def test_random_faults(isolated_cluster, seed, pytestconfig):
    snapshot_directory = isolated_cluster.directory / "snapshots"
    snapshot_directory.mkdir()
    with record_load(isolated_cluster, seed) as load:
        injector = FaultInjector(load, seed, snapshot_directory)
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))


def test_random_faults_during_operations(isolated_cluster_with_spares, seed, pytestconfig):
    snapshot_directory = isolated_cluster_with_spares.directory / "snapshots"
    snapshot_directory.mkdir()
    with record_load(isolated_cluster_with_spares, seed) as load:
        injector = OperationFaultInjector(load, seed, snapshot_directory)
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))
