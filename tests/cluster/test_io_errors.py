"""System calls that fail although no byte is damaged."""

import pytest

from harness.events import assert_stored_once, make_batch
from harness.failing_io import FailingIo
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.waiting import wait_until


@pytest.fixture
def failing_io(tmp_path):
    return FailingIo(tmp_path / "rule")


@pytest.fixture
def cluster(new_cluster, failing_io):
    new_cluster.bring_up("--shards", 1, environment=failing_io.environment)
    return new_cluster


@pytest.mark.parametrize(
    ("call", "error_name", "pattern", "expected_text"),
    [
        ("open_direct", "EINVAL", "*", "O_DIRECT"),
        ("open", "EACCES", "*/segments/*", "Permission denied"),
        ("open", "EROFS", "*/manifests/*", "Read-only file system"),
    ],
)
def test_unusable_directory_stops_the_start(
    new_cluster, failing_io, call, error_name, pattern, expected_text
):
    failing_io.start_failures(call, error_name, pattern)
    result = new_cluster.bring_up(
        "--shards", 1, environment=failing_io.environment, expected_exit_code=1
    )
    assert expected_text in result.stderr


@pytest.mark.parametrize(
    ("call", "error_name"),
    [
        ("open_direct", "EINVAL"),
        ("open", "EACCES"),
        ("open", "EMFILE"),
        ("read", "ENOMEM"),
        ("read", "EIO"),
    ],
)
def test_failing_disk_quarantines_nothing(cluster, failing_io, call, error_name):
    events, _ = save_merged_part(cluster)
    failing_io.start_failures(call, error_name, f"{cluster.get_data_directory('node-0')}/*")
    report = cluster.run_json_command("verify", expected_exit_code=1)
    assert [replica["damaged_part_count"] for replica in report["replicas"]] == [0, 0, 0]
    assert_stored_once(cluster.get_api("node-1").export_events(), events)
    failing_io.stop_failures()
    cluster.run_command("verify")
    assert list_entries(cluster) == []


@pytest.mark.parametrize(("call", "error_name"), [("open", "EACCES"), ("read", "EIO")])
def test_persistently_unreadable_part_is_replaced(cluster, failing_io, call, error_name):
    _, paths = save_merged_part(cluster)
    original_inode = paths[0].stat().st_ino
    failing_io.start_failures(call, error_name, paths[0])
    cluster.run_command("verify")
    failing_io.stop_failures()
    [entry] = list_entries(cluster)
    assert entry["reason"] == "unknown" and entry["detail"].startswith("unreadable: ")
    assert paths[0].stat().st_ino != original_inode
    assert paths[0].read_bytes() == paths[1].read_bytes()


def test_part_with_a_damaged_inode_gets_another_file(cluster, failing_io):
    events, paths = save_merged_part(cluster)
    relocated_path = paths[0].with_suffix(".part.relocated")
    failing_io.start_failures("open", "EIO", paths[0])
    cluster.run_command("verify")
    assert relocated_path.read_bytes() == paths[1].read_bytes()

    # The regular name is accessible again, as after a transient error.
    cluster.run_command("local", "stop", "node-0")
    failing_io.stop_failures()
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    cluster.run_command("verify")
    assert [part["path"] for part in cluster.list_parts(0, "node-0")] == [str(relocated_path)]
    assert len(list_entries(cluster)) == 1
    assert_stored_once(cluster.get_api().export_events(), events)


def test_replaced_file_is_quarantined_once_it_is_accessible(cluster, failing_io):
    _, paths = save_merged_part(cluster)
    failing_io.start_failures("open", "EIO", paths[0])
    cluster.run_command("verify")
    cluster.run_command("verify")
    assert list_entries(cluster) == []

    failing_io.stop_failures()
    cluster.run_command("verify")
    assert list(paths[0].parent.iterdir()) == [paths[0].with_suffix(".part.relocated")]
    assert len(list_entries(cluster)) == 1


def test_failed_sync_of_a_journal_ends_the_process(cluster, failing_io):
    failing_io.start_failures("sync", "EIO", f"{cluster.get_data_directory('node-0')}/manifests/*")
    save_merged_part(cluster, NODE_NAMES[1:])
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    assert "cannot sync" in cluster.read_log("node-0").splitlines()[-1]


def test_expired_part_is_deleted_without_a_free_inode(cluster, failing_io):
    """Only the journal gets ENOSPC, as when its rewrite needs an inode."""
    _, [path, _, _] = save_merged_part(cluster)
    failing_io.start_failures("sync", "ENOSPC", f"{path.parents[1]}/manifests/*")
    cluster.run_command("retention", "set", "1h", "--yes")
    wait_until(lambda: not path.exists(), "the removal of the expired part")


def test_transient_read_errors_at_start_up_cost_no_segment(cluster, failing_io):
    events = make_batch(100)
    cluster.get_api().save_events(events)
    cluster.kill_processes(*NODE_NAMES)
    failing_io.start_failures("read", "EIO", "*.segment")
    cluster.run_command("local", "start", *NODE_NAMES, environment=failing_io.environment)
    wait_until(
        lambda: any("Input/output error" in cluster.read_log(name) for name in NODE_NAMES),
        "a failed read",
    )
    failing_io.stop_failures()
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)
    assert list_entries(cluster) == []
