"""One lasting fault on one machine, under load. --full-fault-matrix runs every combination."""

import contextlib
import itertools
import time

import pytest

from harness import mounted_disk_faults
from harness.cluster import reserve_cluster
from harness.commands import start_waybill
from harness.etcd import EtcdMembers
from harness.failing_io import FailingIo
from harness.history import Read
from harness.network import IsolatedCluster, enter_network_namespace
from harness.operations import add_node_beside, count_replicas, get_nodes, run_operation
from harness.power_loss import find_skip_reason, mount_file_system
from harness.recorded_load import record_load
from harness.scenarios import list_replicas_writer_first
from harness.units import MIB
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))

DISK_BYTES = 512 * MIB
LINK_DELAY_SECONDS = 0.06
SERVICE_TIMEOUT_SECONDS = 30
RESTARTED_NODE_NAME = "node-5"
SPARE_NAME = "node-3"
STATUS_NODE_NAME = "node-4"

DISK_FAULTS = {
    "slow_disk": mounted_disk_faults.delay_writes,
    "hung_disk": mounted_disk_faults.suspend_writes,
    "full_disk": mounted_disk_faults.exhaust_space,
    "read_only_disk": mounted_disk_faults.abort_journal,
    "unreadable_disk": mounted_disk_faults.shut_down_file_system,
}
# The status must have one of these kinds of problem. A failed sync ends a node's process.
NODE_PROBLEM_KINDS = {
    "slow_disk": {"node_slow"},
    "hung_disk": {"disk_failed"},
    "full_disk": {"disk_full"},
    "read_only_disk": {"disk_failed", "node_down"},
    "unreadable_disk": {"disk_failed"},
    "cut_link": {"node_down"},
    "slow_link": {"node_slow"},
}
CONTROL_PROBLEM_KINDS = {
    "slow_disk": {"coordinator_slow"},
    "hung_disk": {"etcd_member_down"},
    "full_disk": {"etcd_member_down"},
    "read_only_disk": {"etcd_member_down"},
    "unreadable_disk": {"etcd_member_down"},
    "cut_link": {"coordinator_down"},
    "slow_link": {"coordinator_slow"},
}
ROLES = ["writer", "follower", "spare", "control_host"]
SAMPLE_CASES = [
    ("hung_disk", "writer"),
    ("unreadable_disk", "follower"),
    ("full_disk", "spare"),
    ("cut_link", "control_host"),
]


def pytest_generate_tests(metafunc):
    is_full = metafunc.config.getoption("--full-fault-matrix")
    cases = list(itertools.product(NODE_PROBLEM_KINDS, ROLES)) if is_full else SAMPLE_CASES
    metafunc.parametrize(("fault", "role"), cases)


class MatrixCluster(IsolatedCluster):
    def get_status(self):
        """Ask a node without the fault, because one that is cut off has an outdated topology."""
        return self.get_api(STATUS_NODE_NAME).get_response("/v1/cluster").parse_json()


@pytest.fixture
def failing_io(tmp_path, monkeypatch):
    failing_io = FailingIo(tmp_path / "rule")
    for name, value in failing_io.environment.items():
        monkeypatch.setenv(name, str(value))
    return failing_io


@pytest.fixture
def cluster(tmp_path, failing_io, fault, role):
    """One shard and three spares. A directory that may get the fault has its own file system."""
    names = {
        "spare": [SPARE_NAME],
        "control_host": [f"etcd-{index}" for index in range(3)],
    }.get(role, [f"node-{index}" for index in range(3)])
    with contextlib.ExitStack() as stack:
        namespace_inode = stack.enter_context(enter_network_namespace())
        cluster = stack.enter_context(reserve_cluster(tmp_path / "cluster", MatrixCluster))
        for name in names if fault in DISK_FAULTS else []:
            stack.enter_context(mount_file_system(cluster.directory / name / "data", DISK_BYTES))
        stack.callback(lambda: cluster.exists() and cluster.run_command("local", "down"))
        cluster.bring_up("--shards=1", "--spare-nodes=3")
        cluster.create_network(namespace_inode)
        yield cluster


def select_processes(cluster, role):
    """Return the names of the faulty machine's processes. The last one has the disk."""
    if role == "control_host":
        member_name = EtcdMembers(cluster).find_leader()
        return [member_name.replace("etcd", "coordinator"), member_name]
    if role == "spare":
        return [SPARE_NAME]
    return [list_replicas_writer_first(cluster, 0)[0 if role == "writer" else 1]]


@contextlib.contextmanager
def fail_reads(failing_io, name):
    failing_io.start_failures("read", "EIO", f"*/{name}/data/*")
    yield


def inject_fault(cluster, failing_io, fault, names):
    other_names = cluster.list_processes().keys() - names
    if fault == "cut_link":
        return cluster.network.partition_two_way(names, other_names)
    if fault == "slow_link":
        return cluster.network.delay_packets(names, other_names, LINK_DELAY_SECONDS)
    if fault == "unreadable_disk" and names[-1].startswith("node"):
        return fail_reads(failing_io, names[-1])  # Its writes still succeed.
    return DISK_FAULTS[fault](cluster.get_data_directory(names[-1]))


def assert_service(load, node_name):
    """Require a write and a strong read of it through node_name."""
    events = load.make_events(3)
    wait_until(
        lambda: load.post_events(node_name, events).exchange.status_code == 200,
        f"a write through {node_name}",
        SERVICE_TIMEOUT_SECONDS,
    )
    shipment_ids = [events[0].shipment_id]
    wait_until(
        lambda: (
            load.run_read(
                Read("timeline", "strong", shipment_ids=shipment_ids), node_name
            ).is_complete
        ),
        f"a read through {node_name}",
        SERVICE_TIMEOUT_SECONDS,
    )


def assert_service_for(load, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while True:
        for node_name in load.nodes:
            assert_service(load, node_name)
        if time.monotonic() >= deadline:
            return
        time.sleep(0.5)


def wait_for_diagnosis(cluster, expected_kinds, names):
    def is_reported():
        return any(
            problem["kind"] in expected_kinds and any(name in str(problem) for name in names)
            for problem in cluster.get_status()["problems"]
        )

    wait_until(is_reported, f"a problem of the kinds {expected_kinds} that names {names}")


def find_rack_replica(cluster, name):
    nodes = get_nodes(cluster)
    return next(
        other for other in count_replicas(cluster) if nodes[other]["rack"] == nodes[name]["rack"]
    )


def replace_node(cluster, name):
    run_operation(cluster, "node", "replace", name, add_node_beside(cluster, name))
    wait_until(lambda: name not in count_replicas(cluster), f"the release of {name}")


def replace_control_host(cluster, name, fault_stack, output_prefix):
    arguments = ("coordinator", "replace", name, "coordinator-3", "--dir", cluster.directory)
    with start_waybill(output_prefix, *arguments) as command:
        wait_until(
            lambda: name not in [row["name"] for row in cluster.get_status()["coordinators"]],
            f"the removal of {name}",
        )
        # The command finally kills the old local processes, which a frozen disk would prevent.
        fault_stack.close()
        command.wait_for_exit(0)


@pytest.mark.soak
def test_lasting_fault(cluster, failing_io, fault, role, pytestconfig, tmp_path):
    duration_seconds = pytestconfig.getoption("--lasting-fault-duration")
    is_control_host = role == "control_host"
    with record_load(cluster) as load, contextlib.ExitStack() as fault_stack:
        names = select_processes(cluster, role)
        name = names[0]
        if not is_control_host:
            # The load keeps sending requests to the node, but neither needs it nor reads its disk.
            cluster.forgotten_node_names.add(name)
            del load.nodes[name]
        load.add_note(f"{fault} on {names}")
        fault_stack.enter_context(inject_fault(cluster, failing_io, fault, names))
        assert_service_for(load, duration_seconds / 2)
        load.add_note(f"restarting {RESTARTED_NODE_NAME}")
        cluster.kill_processes(RESTARTED_NODE_NAME)
        cluster.start_processes(RESTARTED_NODE_NAME)
        assert_service_for(load, duration_seconds / 2)

        if role == "spare" and fault.startswith("slow"):
            # Only a node with a replica has peers to be slower than.
            run_operation(cluster, "node", "replace", find_rack_replica(cluster, name), name)
        kinds = CONTROL_PROBLEM_KINDS if is_control_host else NODE_PROBLEM_KINDS
        wait_for_diagnosis(cluster, kinds[fault], names)
        load.add_note(f"replacing {name}")
        if is_control_host:
            replace_control_host(cluster, name, fault_stack, tmp_path / "replace")
        elif name in count_replicas(cluster):
            replace_node(cluster, name)
        else:  # The planner must prefer the new spare to the faulty one.
            add_node_beside(cluster, name)
            run_operation(cluster, "node", "drain", find_rack_replica(cluster, name))
            assert name not in count_replicas(cluster)
        load.refresh_topology()
        assert_service_for(load, 0)
        fault_stack.close()
        if not is_control_host:
            cluster.run_command("local", "stop", name)
