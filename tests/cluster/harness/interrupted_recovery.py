"""Interrupts `recover` in a single-shard cluster, after it has written the new log."""

import shutil

from harness.etcd import erase_etcd
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until


def interrupt_recovery(cluster, *flags, node_names=NODE_NAMES):
    """Erase etcd, and stop node_names while `recover` with flags restores their shard."""
    erase_etcd(cluster)
    log_offsets = {name: len(cluster.read_log(name)) for name in node_names}
    cluster.start_processes(*node_names)

    def is_waiting(name):
        return "waiting to register" in cluster.read_log(name)[log_offsets[name] :]

    wait_until(lambda: all(map(is_waiting, node_names)), "the start of the nodes")
    # A file at the path of the quarantine stalls the restore.
    quarantine_paths = [cluster.get_data_directory(name) / "quarantine" for name in node_names]
    for path in quarantine_paths:
        shutil.rmtree(path)
        path.touch()
    result = cluster.run_command("recover", "--timeout", 5, *flags, expected_exit_code=1)
    assert "no progress" in result.stderr
    cluster.run_command("local", "stop", *node_names)
    for path in quarantine_paths:
        path.unlink()
