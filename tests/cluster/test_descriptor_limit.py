"""A node derives its limits from RLIMIT_NOFILE."""

import contextlib

from harness.commands import BINARY_PATH, run_tool
from harness.events import make_batch
from harness.waiting import wait_until

DESCRIPTOR_LIMIT = 256


def test_node_stays_below_a_low_descriptor_limit(new_cluster):
    new_cluster.bring_up("--shards", 1)
    new_cluster.run_command("local", "stop", "node-0", "node-1")
    run_tool(
        *("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BINARY_PATH),
        *("local", "start", "node-0", "--dir", new_cluster.directory),
    )
    api = new_cluster.get_api()
    wait_until(api.is_ready, "node-0")
    assert f'"part_files":{DESCRIPTOR_LIMIT // 4}' in new_cluster.read_log("node-0")

    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT // 4):
            stack.enter_context(contextlib.closing(api.open_connection())).connect()
        wait_until(
            lambda: b"limit of 64 connections" in api.send_request("GET", "/healthz").body,
            "a refused connection",
        )
        # The write needs node-0 for its quorum.
        new_cluster.get_api("node-2").save_events(make_batch(10))
