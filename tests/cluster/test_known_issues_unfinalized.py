"""Open bugs of cluster version 3, with every process on the current release."""

import os

import pytest

from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.interrupted_recovery import interrupt_recovery
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import run_operation, set_settings, wait_for_operation
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET
from harness.upgrades import replace_binary, start_previous_release
from test_export_order import save_ties
from test_recover_unlisted import save_unjournaled_part
from test_restore_counts import EVENTS, restart_nodes, start_slow_restore


@pytest.fixture
def cluster(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    return new_cluster


@mark_known_issue("cluster version 3 cannot record the parts that recover must insert again")
def test_unfinalized_recover_reports_damage_of_a_part_outside_the_manifest(cluster, tmp_path):
    save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", expected_exit_code=None)
    with expect_known_issue():
        assert "intact copy" in result.stderr


@mark_known_issue("a replica may go back to release 3, which compares these strings by bytes")
def test_unfinalized_query_compares_times_by_value(cluster):
    api = cluster.get_api()
    api.save_events([make_event("S1", 0, eta="2027-01-09T15:00:00-08:00")])
    count = api.count_events(where={"eta": {"lt": "2027-01-09T18:00:00Z"}})
    with expect_known_issue():
        assert count == 0


@mark_known_issue("a replica may go back to release 3, which exports ties in row order")
def test_unfinalized_export_has_the_timeline_order(cluster):
    events, time_range = save_ties(cluster.get_api(), 0, 30)
    exported_events = cluster.get_api().export_events(**time_range)
    with expect_known_issue():
        assert exported_events == events


@mark_known_issue("cluster version 3 cannot store a restore's uncertain duplicates")
def test_unfinalized_resumed_restore_declares_its_uncertain_duplicates(cluster, tmp_path):
    source_directory = tmp_path / "backups"
    with reserve_cluster(tmp_path / "source") as source:
        start_previous_release(source, "--shards", 1)
        source.get_api().save_events(EVENTS)
        run_operation(source, "backup", source_directory)
    operation_id = start_slow_restore(cluster, source_directory)
    restart_nodes(cluster)
    set_settings(cluster, max_transfer_rate="100MiB/s")
    counts = wait_for_operation(cluster, operation_id)["restore"]
    with expect_known_issue():
        assert len(EVENTS) <= counts["inserted"] + counts.get("uncertain_duplicates", 0)
