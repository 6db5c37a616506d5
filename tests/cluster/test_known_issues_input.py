"""Open bugs in the input formats, access control and the write path. See README.md."""

import contextlib
import os
import subprocess

from harness.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the periodic work of etcd and the servers leaves too little CPU time")
def test_starved_cluster_acknowledges_a_light_load(new_cluster):
    cpus = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cpus)
        os.sched_setaffinity(0, {max(cpus)})  # The servers and the busy loops inherit it.
        new_cluster.bring_up("--shards", 1, "--secure")
        for _ in range(12):
            command = ["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"]
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
        os.sched_setaffinity(0, cpus)
        flags = "--duration=8", "--timeout=5", "--events-per-second=1000", "--lookups-per-second=1"
        with expect_known_issue():
            new_cluster.run_command("bench", *flags)
