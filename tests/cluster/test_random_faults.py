"""Random faults of nodes, coordinators and etcd members. See --fault-seeds and --fault-duration."""

from harness.random_faults import FaultInjector
from harness.recorded_load import record_load


def pytest_generate_tests(metafunc):
    metafunc.parametrize("seed", map(int, metafunc.config.getoption("--fault-seeds").split(",")))


def test_random_faults(isolated_cluster, seed, pytestconfig):
    snapshot_directory = isolated_cluster.directory / "snapshots"
    snapshot_directory.mkdir()
    with record_load(isolated_cluster, seed) as load:
        injector = FaultInjector(load, seed, snapshot_directory)
        injector.inject_faults(pytestconfig.getoption("--fault-duration"))
