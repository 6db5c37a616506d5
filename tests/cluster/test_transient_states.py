"""Commands that meet a node in a state which ends by itself."""

import contextlib

from harness.events import make_batch
from harness.health import read_arguments, start_with_flags

STRAY_FILE_COUNT = 4000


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


def test_verify_waits_for_a_quarantine_backlog(cluster):
    cluster.get_api().save_events(make_batch(40))

    def add_stray_files(name):
        directory = cluster.get_data_directory(name) / "parts"
        for index in range(STRAY_FILE_COUNT):
            (directory / f"stray-{index}").write_text("not a part")

    # One node finds its backlog while it starts, and the other while it serves.
    cluster.kill_processes("node-1")
    add_stray_files("node-1")
    with cluster.pause_processes("node-4"):
        add_stray_files("node-4")
    cluster.start_processes("node-1")
    cluster.run_command("verify")
    for name in ("node-1", "node-4"):
        assert list(cluster.get_data_directory(name).glob("parts/stray-*")) == []
