"""What an earlier release has stored opens whole, and equal events stay equal in every format."""

import pytest

from harness.backups import get_failure
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_tool, run_waybill, run_waybill_json
from harness.disk_faults import describe_directory, wipe_directory
from harness.etcd import EtcdMembers, erase_etcd
from harness.golden import (
    ERASED_LINE,
    INDEXED_FIELD,
    INPUT_LINES,
    MAX_TRANSFER_RATE,
    assert_holds_golden_events,
    copy_golden_backup,
    extract_golden_cluster,
    send_input,
)
from harness.operations import (
    assert_settled,
    get_settings,
    list_operations,
    list_shard_ids,
    run_operation,
    wait_for_operation,
)
from harness.releases import (
    CURRENT_PART_FORMAT,
    CURRENT_VERSION,
    PREVIOUS_PART_FORMAT,
    PREVIOUS_VERSION,
    get_previous_binary,
)
from harness.upgrades import (
    finalize_upgrade,
    has_current_metadata,
    list_outdated_processes,
    list_part_formats,
    replace_binary,
    start_previous_release,
)
from harness.waiting import wait_until

OLD_VERSIONS = range(1, CURRENT_VERSION)
UNSERVED_VERSIONS = range(1, PREVIOUS_VERSION)
NEXT_STEP = "waybill upgrade finalize --offline"


@pytest.fixture
def old_cluster(version, tmp_path):
    with extract_golden_cluster(version, tmp_path / "cluster") as cluster:
        yield cluster


def start_unserved_cluster(cluster):
    assert NEXT_STEP in cluster.bring_up(expected_exit_code=1).stderr


def wait_for_log_message(cluster, name, message):
    wait_until(lambda: message in cluster.read_log(name), f"{message!r} in the log of {name}")


def describe_node_directories(cluster):
    names = cluster.list_processes("node")
    return [describe_directory(cluster.get_data_directory(name)) for name in names]


def read_etcd_keys(cluster):
    return EtcdMembers(cluster).call_method("etcd-0", "get", "--prefix", "waybill/")["kvs"]


def assert_continues_in_current_version(cluster, version, tmp_path):
    assert cluster.get_status()["cluster_version"] == PREVIOUS_VERSION
    assert get_settings(cluster)["max_transfer_rate"] == MAX_TRANSFER_RATE
    assert_holds_golden_events(cluster)
    assert finalize_upgrade(cluster)["cluster_version"] == CURRENT_VERSION
    # A split makes merges rewrite every part.
    run_operation(cluster, "shard", "split", *list_shard_ids(cluster))
    wait_until(lambda: list_part_formats(cluster) == {CURRENT_PART_FORMAT}, "rewritten parts")
    backup_directory = copy_golden_backup(version, tmp_path / "backup")
    assert run_operation(cluster, "restore", backup_directory)["restore"]["inserted"] == 0
    assert_holds_golden_events(cluster)
    cluster.run_command("verify")


@pytest.mark.parametrize("version", UNSERVED_VERSIONS)
def test_unfinalized_cluster_names_the_next_step_and_changes_nothing(old_cluster):
    cluster = old_cluster
    cluster.start_processes(*cluster.list_processes("etcd"))
    files, log = describe_node_directories(cluster), read_etcd_keys(cluster)
    start_unserved_cluster(cluster)
    for name in cluster.list_processes().keys() - cluster.list_processes("etcd").keys():
        wait_for_log_message(cluster, name, NEXT_STEP)
    assert NEXT_STEP in cluster.run_command("status", expected_exit_code=None).stdout
    assert NEXT_STEP in cluster.run_command("upgrade", "status").stderr
    pids = cluster.get_pids()
    for arguments in [
        ("upgrade", "finalize"),
        ("local", "upgrade", "--binary", BINARY_PATH),
        ("recover",),
    ]:
        assert NEXT_STEP in cluster.run_command(*arguments, expected_exit_code=1).stderr
    cluster.get_api().post_body(INPUT_LINES[0]).parse_error(503)
    assert cluster.get_pids() == pids
    assert read_etcd_keys(cluster) == log
    cluster.run_command("local", "down")
    assert describe_node_directories(cluster) == files


@pytest.mark.parametrize("version", UNSERVED_VERSIONS)
def test_cluster_opens_whole_after_an_offline_finalize(old_cluster, version, tmp_path):
    cluster = old_cluster
    start_unserved_cluster(cluster)
    wait_for_log_message(cluster, "node-0", NEXT_STEP)
    coordinators = cluster.list_processes("coordinator").values()
    for flags in [
        ("--endpoint", cluster.get_api().url),
        ("--dir", cluster.directory),
        ("--coordinators", ",".join(process["rpc_address"] for process in coordinators)),
    ]:
        result = run_waybill("upgrade", "finalize", "--offline", *flags)
        assert result.stdout == f"The cluster version is {PREVIOUS_VERSION}.\n"
    cluster.bring_up()
    [operation] = list_operations(cluster)
    wait_for_operation(cluster, operation["id"], "cancelled")
    assert_settled(cluster)
    assert_continues_in_current_version(cluster, version, tmp_path)


@pytest.mark.parametrize("version", [PREVIOUS_VERSION])
def test_cluster_of_the_previous_release_opens_whole(old_cluster, version, tmp_path):
    old_cluster.bring_up()
    [operation] = list_operations(old_cluster)
    wait_for_operation(old_cluster, operation["id"])
    assert_continues_in_current_version(old_cluster, version, tmp_path)


@pytest.mark.parametrize("version", [CURRENT_VERSION])
def test_cluster_of_the_current_version_opens_whole(old_cluster):
    cluster = old_cluster
    cluster.bring_up()
    [operation] = list_operations(cluster)
    wait_for_operation(cluster, operation["id"])
    assert cluster.get_api().post_body(ERASED_LINE).parse_json()["erased"] == 1
    assert_holds_golden_events(cluster)
    assert not cluster.run_json_command("index", "add", INDEXED_FIELD, "--wait")["changed"]
    for name in cluster.list_processes("node"):
        assert "damaged index" not in cluster.read_log(name)
    cluster.run_command("verify")


@pytest.mark.parametrize("version", OLD_VERSIONS)
def test_cluster_opens_whole_through_recover(old_cluster, version, tmp_path):
    cluster = old_cluster
    for name in cluster.list_processes("etcd"):
        wipe_directory(cluster.get_data_directory(name))
    assert "waybill recover" in cluster.bring_up(expected_exit_code=1).stderr
    cluster.run_command("recover")
    cluster.bring_up()
    assert_continues_in_current_version(cluster, version, tmp_path)


@pytest.mark.parametrize("version", [PREVIOUS_VERSION - 1])
def test_older_process_prevents_raising_the_version(old_cluster, version):
    cluster = old_cluster
    cluster.run_command("local", "start", "node-1", "--binary", get_previous_binary())
    wait_for_log_message(cluster, "node-1", "waiting to register")
    start_unserved_cluster(cluster)
    error = cluster.run_command("upgrade", "finalize", "--offline", expected_exit_code=1).stderr
    assert error.endswith("start them with this one: node-1\n")
    assert cluster.get_status()["cluster_version"] == version
    erase_etcd(cluster)
    error = cluster.run_command("recover", expected_exit_code=1).stderr
    assert error.endswith("start them with this one: node-1\n")
    cluster.run_command("local", "stop", "node-1")
    cluster.run_command("local", "start", "node-1", "--binary", BINARY_PATH)
    cluster.run_command("recover")
    assert_holds_golden_events(cluster)


@pytest.mark.parametrize("version", [PREVIOUS_VERSION - 1])
def test_new_processes_do_not_disturb_an_unfinalized_cluster(old_cluster):
    """Release 3 serves the cluster, and its finalize admits them."""
    cluster = old_cluster
    cluster.bring_up("--binary", get_previous_binary())
    error = cluster.run_command("upgrade", "finalize", "--offline", expected_exit_code=1).stderr
    assert "runs an older binary" in error
    names = "node-1", "coordinator-0"
    cluster.run_command("local", "stop", *names)
    files = describe_directory(cluster.get_data_directory("node-1"))
    cluster.run_command("local", "start", *names, "--binary", BINARY_PATH)
    for name in names:
        wait_for_log_message(cluster, name, NEXT_STEP)
    cluster.run_command("local", "stop", "node-1")
    assert describe_directory(cluster.get_data_directory("node-1")) == files
    assert_holds_golden_events(cluster)
    run_tool(get_previous_binary(), "upgrade", "finalize", "--dir", cluster.directory)
    cluster.bring_up()
    assert list_outdated_processes(cluster).isdisjoint(names)
    assert_holds_golden_events(cluster)


@pytest.mark.parametrize("version", [PREVIOUS_VERSION - 1])
def test_offline_finalize_supersedes_a_paused_older_node(old_cluster):
    cluster = old_cluster
    cluster.bring_up("--binary", get_previous_binary())
    other_names = cluster.list_processes().keys() - {"node-1"}
    with cluster.pause_processes("node-1"):
        cluster.kill_processes(*other_names)
        cluster.run_command("local", "start", *other_names, "--binary", BINARY_PATH)
        cluster.run_command("upgrade", "finalize", "--offline")
    wait_for_log_message(cluster, "node-1", "is superseded")
    assert_holds_golden_events(cluster)


@pytest.mark.parametrize("version", [*OLD_VERSIONS, CURRENT_VERSION])
def test_backup_of_an_old_release_restores_whole(cluster, tmp_path, version):
    backup_directory = copy_golden_backup(version, tmp_path / "backup")
    assert run_waybill_json("backup", "verify", backup_directory)["ok"]
    run_operation(cluster, "restore", backup_directory)
    assert_holds_golden_events(cluster)


def test_restoring_a_new_backup_keeps_a_rollback_possible(cluster, tmp_path):
    send_input(cluster)
    assert list_part_formats(cluster) == {CURRENT_PART_FORMAT}
    run_operation(cluster, "backup", tmp_path / "backup")
    with reserve_cluster(tmp_path / "target") as target:
        start_previous_release(target, "--shards", 1)
        replace_binary(target)
        # The previous release cannot keep the order versions of the new backup.
        assert "waybill upgrade finalize" in get_failure(target, "restore", tmp_path / "backup")
        assert target.get_api().count_events() == 0
        run_operation(target, "restore", copy_golden_backup(PREVIOUS_VERSION, tmp_path / "old"))
        assert list_part_formats(target) == {PREVIOUS_PART_FORMAT}
        assert not has_current_metadata(target)
        replace_binary(target, get_previous_binary())
        assert_holds_golden_events(target)
