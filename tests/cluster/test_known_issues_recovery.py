"""The open bugs of an interrupted `recover`."""

import os
import shutil

from harness.etcd import erase_etcd
from harness.events import make_batch
from harness.known_issues import mark_known_issue
from harness.operations import (
    add_node_beside,
    list_shard_ids,
    save_bulk_events,
    set_settings,
    submit_operation,
    wait_for_replica_state,
)
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from harness.waiting import wait_until


def interrupt_recovery(cluster, *flags):
    """Erase etcd, and stop NODE_NAMES while `recover` with flags restores their shard."""
    erase_etcd(cluster)
    log_offsets = {name: len(cluster.read_log(name)) for name in NODE_NAMES}
    cluster.start_processes(*NODE_NAMES)

    def is_waiting(name):
        return "waiting to register" in cluster.read_log(name)[log_offsets[name] :]

    wait_until(lambda: all(map(is_waiting, NODE_NAMES)), "the start of the nodes")
    # A file at the path of the quarantine stalls the restore.
    quarantine_paths = [cluster.get_data_directory(name) / "quarantine" for name in NODE_NAMES]
    for path in quarantine_paths:
        shutil.rmtree(path)
        path.touch()
    result = cluster.run_command("recover", "--timeout", 5, *flags, expected_exit_code=1)
    assert "no progress" in result.stderr
    cluster.run_command("local", "stop", *NODE_NAMES)
    for path in quarantine_paths:
        path.unlink()


@mark_known_issue("only the first run knows which parts the replicas must insert again")
def test_repeated_recover_reports_damage_after_the_first_survey(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = save_unmerged_part(cluster)
    interrupt_recovery(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    if "may lack events" not in cluster.run_command("recover", expected_exit_code=None).stderr:
        cluster.wait_until_healthy()
        assert cluster.get_api().count_events() == len(events)


@mark_known_issue("a seeding replica that has registered in the new epoch counts as emptied")
def test_repeated_recover_accepts_a_seeding_replica_that_has_registered(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_bulk_events(cluster)
    spare_name = add_node_beside(cluster, "node-0")
    set_settings(cluster, max_transfer_rate="1KiB/s")
    submit_operation(cluster, "node", "replace", "node-0", spare_name)
    wait_for_replica_state(cluster, list_shard_ids(cluster)[0], spare_name, "seeding")
    cluster.kill_processes(spare_name)
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("local", "stop", *NODE_NAMES)
    interrupt_recovery(cluster, "--allow-absent")
    log_offset = len(cluster.read_log(spare_name))
    cluster.start_processes(spare_name)
    wait_until(
        lambda: "registered as a node" in cluster.read_log(spare_name)[log_offset:],
        "the registration of the seeding node",
    )
    cluster.run_command("recover", "--force", "--timeout", 2, expected_exit_code=1)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", "--force", "--timeout", 10, expected_exit_code=None)
    assert result.returncode == 0, result.stderr
