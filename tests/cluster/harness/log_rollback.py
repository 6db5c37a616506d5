"""Copies all etcd members of a cluster, and later starts them on that copy."""

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import make_batch, make_timeline
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until

CONTROL_NAMES = [f"{role}-{index}" for role in ("etcd", "coordinator") for index in range(3)]
MEMBER_NAMES = CONTROL_NAMES[:3]
REGISTRATION_MESSAGE = "registered as a node"
LOAD_MESSAGE = "restored the cluster state"


def save_etcd(cluster):
    cluster.kill_processes(*MEMBER_NAMES)
    for name in MEMBER_NAMES:
        directory = cluster.get_data_directory(name)
        disk_faults.copy_directory(directory, directory.with_name("copy"))
    cluster.start_processes(*MEMBER_NAMES)


def restore_etcd(cluster, should_start_empty=False):
    """Stop every process, and start the control hosts on the copy."""
    cluster.kill_processes(*cluster.get_pids())
    if should_start_empty:
        load_count = cluster.read_log("coordinator-0").count(LOAD_MESSAGE)
        erase_etcd(cluster)
        cluster.start_processes("coordinator-0")
        wait_until(
            lambda: cluster.read_log("coordinator-0").count(LOAD_MESSAGE) > load_count,
            "the load of the empty log",
        )
        cluster.kill_processes(*MEMBER_NAMES)
    for name in MEMBER_NAMES:
        directory = cluster.get_data_directory(name)
        disk_faults.copy_directory(directory.with_name("copy"), directory)
    cluster.start_processes(*(MEMBER_NAMES if should_start_empty else CONTROL_NAMES))


def lose_write_without_a_witness(cluster):
    """Undo a write in etcd and in the nodes' metadata, and return its events and its token.

    The journal entry of an insert is not synced, so a power loss can erase it. The cluster has one
    shard, and is healthy afterwards.
    """
    cluster.run_command("local", "stop", *NODE_NAMES)
    cluster.bring_up()  # The stop has completed the first journals.
    with cluster.pause_processes(*NODE_NAMES):
        contents_by_path = {
            path: path.read_bytes()
            for name in NODE_NAMES
            for pattern in ("manifests/*[0-9]", "TOPOLOGY")
            for path in cluster.get_data_directory(name).glob(pattern)
        }
    save_etcd(cluster)
    events = make_timeline(5)
    token = cluster.get_api().save_events(events)["token"]
    restore_etcd(cluster)
    for path, contents in contents_by_path.items():
        path.write_bytes(contents)
    cluster.bring_up()
    return events, token


def roll_back_both_holders(cluster, copy_directory, subdirectory=""):
    """Save a second event on node-0 and node-1 only, and roll back subdirectory on both.

    The cluster has one shard. Its nodes are stopped afterwards.
    """
    holder_names = NODE_NAMES[:2]
    paths = {name: cluster.get_data_directory(name) / subdirectory for name in holder_names}
    cluster.get_api().save_events(make_batch(1))
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name, path in paths.items():
        disk_faults.copy_directory(path, copy_directory / name)
    cluster.start_processes(*holder_names)
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    cluster.get_api().save_events(make_batch(1))
    cluster.kill_processes(*holder_names)
    for name, path in paths.items():
        disk_faults.copy_directory(copy_directory / name, path)
