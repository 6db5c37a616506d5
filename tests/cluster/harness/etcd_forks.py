"""Gives etcd members directories from different branches of their history."""

from harness.disk_faults import copy_directory
from harness.etcd import EtcdMembers, call_method
from harness.log_rollback import MEMBER_NAMES

RELAUNCH_MESSAGE = "needs a new launch plan"


def copy_members(cluster, directory):
    """Stop the coordinators, so that no Raft entry has a record, and copy each member."""
    cluster.kill_processes(*cluster.list_processes("coordinator"), *MEMBER_NAMES)
    for name in MEMBER_NAMES:
        copy_directory(cluster.get_data_directory(name), directory / name)
    cluster.start_processes(*MEMBER_NAMES)
    EtcdMembers(cluster).wait_for_voters()


def restore_members(cluster, directory, names):
    cluster.kill_processes(*MEMBER_NAMES)
    for name in names:
        copy_directory(directory / name, cluster.get_data_directory(name))


def start_forked_member(cluster, directory, key="branch", value="value"):
    """Start etcd-0 on a database from another branch, in which the same indexes changed fewer keys.

    Only that branch has put value under key. The coordinators stay stopped.
    """
    members = EtcdMembers(cluster)
    database_path = members.get_directory("etcd-0") / "member/snap/db"
    copy_members(cluster, directory)
    url = members.get_url("etcd-0")
    for _ in range(40):
        call_method(url, "del", "absent")
    members.put_key("etcd-0", key, value)  # Only a change stores the index in the database.
    branch_index = members.get_status("etcd-0")["raftIndex"]
    cluster.run_command("local", "stop", "etcd-0")
    branch_database = database_path.read_bytes()
    cluster.start_processes("etcd-0")

    restore_members(cluster, directory, MEMBER_NAMES)
    cluster.start_processes(*MEMBER_NAMES)
    members.wait_for_voters()
    while members.get_status("etcd-0")["raftIndex"] <= branch_index:
        members.put_key("etcd-0", "kept", repeat_count=16)
    members.put_key("etcd-0", "kept")
    cluster.run_command("local", "stop", "etcd-0")
    database_path.write_bytes(branch_database)
    cluster.start_processes("etcd-0")
