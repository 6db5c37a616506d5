import os
import signal
import threading

import pytest

pytest.register_assert_rewrite("harness")

from harness import scheduling  # noqa: E402
from harness.cluster import reserve_cluster  # noqa: E402
from harness.commands import BINARY_PATH  # noqa: E402
from harness.etcd import EtcdMembers  # noqa: E402
from harness.mount_namespace import enter_mount_namespace  # noqa: E402
from harness.network import start_isolated_cluster  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402

SHARD_COUNT = 2


def pytest_addoption(parser):
    parser.addoption(
        "--fault-duration",
        type=float,
        default=30,
        help="seconds of each random-fault test; also scales the step-fault tests",
    )
    parser.addoption(
        "--fault-seeds", default="1,2", help="comma-separated seeds of both kinds of test"
    )
    parser.addoption(
        "--full-fault-matrix",
        action="store_true",
        default=False,  # Without a path argument, pytest sets only explicit defaults.
        help="run every case of test_fault_matrix.py instead of a sample",
    )
    parser.addoption(
        "--lasting-fault-duration",
        type=float,
        default=120,
        help="seconds for which each case of test_fault_matrix.py holds its fault",
    )
    parser.addoption(
        "--save-durations",
        action="store_true",
        default=False,
        help="update durations.json, by which the longest tests start first",
    )


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """In CI a skipped test fails, so that a runner without root cannot pass without the faults."""
    report = (yield).get_result()
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"skipped although CI is set: {report.longrepr}"


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        seeds = metafunc.config.getoption("--fault-seeds").split(",")
        metafunc.parametrize("seed", map(int, seeds))


def pytest_configure(config):
    config.pluginmanager.register(scheduling)
    if not BINARY_PATH.is_file():
        raise pytest.UsageError(f"{BINARY_PATH} is missing; build it or set WAYBILL_BINARY")
    # Clusters are detached processes, so their fixtures must also be finalized on SIGTERM.
    # On a loaded machine, pytest-xdist may run a worker in a thread that cannot set a handler.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def mount_namespace():
    enter_mount_namespace()


@pytest.fixture
def base_port():
    """The first port of a reserved range."""
    with reserve_ports() as port:
        yield port


@pytest.fixture
def new_cluster(tmp_path):
    """A directory and ports for a cluster that the test starts."""
    with reserve_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    """A running cluster that the test may damage."""
    new_cluster.bring_up("--shards", SHARD_COUNT)
    return new_cluster


@pytest.fixture
def members(cluster):
    """The etcd members of cluster."""
    return EtcdMembers(cluster)


@pytest.fixture
def isolated_cluster(tmp_path):
    """A running cluster in a private network namespace. Its `network` injects faults."""
    with start_isolated_cluster(tmp_path / "cluster", SHARD_COUNT) as cluster:
        yield cluster


@pytest.fixture
def isolated_cluster_with_spares(tmp_path):
    """An isolated_cluster with a node without replicas in each rack."""
    with start_isolated_cluster(tmp_path / "cluster", SHARD_COUNT, "--spare-nodes=3") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A running cluster for tests that only add and read their own shipments."""
    with reserve_cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        cluster.bring_up("--shards", SHARD_COUNT)
        yield cluster


@pytest.fixture(scope="module")
def api(shared_cluster):
    return shared_cluster.get_api()
