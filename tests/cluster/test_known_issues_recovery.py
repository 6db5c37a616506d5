"""The open bugs of an interrupted `recover`."""

import os
import shutil

from harness.etcd import erase_etcd
from harness.known_issues import mark_known_issue
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from harness.waiting import wait_until


@mark_known_issue("only the first run knows which parts the replicas must insert again")
def test_repeated_recover_reports_damage_after_the_first_survey(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = save_unmerged_part(cluster)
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
    result = cluster.run_command("recover", "--timeout", 5, expected_exit_code=1)
    assert "no progress" in result.stderr
    cluster.run_command("local", "stop", *NODE_NAMES)
    for path in quarantine_paths:
        path.unlink()
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    if "may lack events" not in cluster.run_command("recover", expected_exit_code=None).stderr:
        cluster.wait_until_healthy()
        assert cluster.get_api().count_events() == len(events)
