"""Commands that meet a node in a state which ends by itself."""

import contextlib
import time

from harness.commands import start_waybill
from harness.events import make_batch
from harness.failing_io import FailingIo
from harness.health import read_arguments, start_with_flags
from harness.waiting import wait_until

STRAY_FILE_COUNT = 4000
# Three times kQuarantineMoveTimeout, for which `verify` waits without progress.
MIN_BACKLOG_SECONDS = 15


def test_commands_after_two_nodes_swap_their_addresses(cluster, tmp_path):
    names, events = ["node-0", "node-3"], make_batch(40)
    for name in cluster.list_processes("node"):
        cluster.get_api(name).save_events(events)
    arguments = [read_arguments(cluster, name) for name in names]
    addresses = [cluster.list_processes()[name]["rpc_address"] for name in reversed(names)]
    cluster.kill_processes(*names)
    with contextlib.ExitStack() as stack:
        for name, node_arguments, address in zip(names, arguments, addresses, strict=True):
            stack.enter_context(start_with_flags(tmp_path / name, node_arguments, listen=address))
        cluster.wait_until_healthy()
        # A command's polls go through different nodes, so the first call of each must succeed.
        for name in cluster.list_processes("node"):
            report = cluster.get_api(name).run_query("/v1/verify", {}).parse_json()
            assert [replica["error"] for replica in report["replicas"]] == [None] * 6
        assert cluster.run_json_command("quarantine", "list")["unreachable_nodes"] == []
        cluster.run_command("verify")


def test_verify_waits_for_a_quarantine_backlog(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards=2", environment=failing_io.environment)
    cluster.get_api().save_events(make_batch(40))
    directories = [cluster.get_data_directory(name) / "parts" for name in ("node-1", "node-4")]
    file_names = [f"stray-{index:04}" for index in range(STRAY_FILE_COUNT)]

    def add_stray_files(directory):
        for file_name in file_names:
            (directory / file_name).write_text("not a part")

    def count_stray_files():
        return sum(len(list(directory.glob("stray-*"))) for directory in directories)

    # A node syncs and moves the files in name order, so one hung sync blocks the later files.
    patterns = [f"*/parts/{file_name}" for file_name in file_names[::40]]
    failing_io.start_hanging("sync", patterns[0])
    # One node finds its backlog while it starts, and the other while it serves.
    cluster.kill_processes("node-1")
    add_stray_files(directories[0])
    with cluster.pause_processes("node-4"):
        add_stray_files(directories[1])
    cluster.run_command("local", "start", "node-1", environment=failing_io.environment)
    with start_waybill(tmp_path / "verify", "verify", "--dir", cluster.directory) as verify:
        for pattern in patterns:
            failing_io.start_hanging("sync", pattern)
            time.sleep(MIN_BACKLOG_SECONDS / len(patterns))
        is_waiting = verify.is_running() and count_stray_files() > 0
        failing_io.stop_failures()
        assert is_waiting, verify.read_stdout() + verify.read_stderr()
        while verify.is_running():
            file_count = count_stray_files()
            wait_until(
                lambda limit=file_count: not verify.is_running() or count_stray_files() < limit,
                f"the exit of verify, or fewer than {file_count} stray files",
            )
        assert count_stray_files() == 0, verify.read_stdout()
        verify.wait_for_exit()
