"""Open bugs of rows that are inserted again."""

import json
import os
import shutil
import signal

from harness.disk_faults import list_part_files
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import make_batch, make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts, save_merged_part
from harness.waiting import wait_until


@mark_known_issue("the feed sorts by commit version, and a reinserted row gets a new one")
def test_feed_keeps_the_order_of_a_shipment_after_recover(new_cluster):
    cluster, event_count = new_cluster, 12
    cluster.bring_up("--shards", 1)
    api, pids = cluster.get_api(), cluster.get_pids()
    for index in range(event_count):
        api.save_events([make_event("S1", index, event_id=str(index))])
    for pid in pids.values():  # Before a merge takes the insert parts.
        os.kill(pid, signal.SIGSTOP)
    cluster.kill_processes(*pids)
    erase_etcd(cluster)
    cluster.start_processes(*pids)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    changes = api.get_response("/v1/changes", start="oldest").parse_json()["changes"]
    indexes = [int(change["event"]["event_id"]) for change in changes]
    assert sorted(indexes) == list(range(event_count))
    with expect_known_issue():
        assert indexes == sorted(indexes)


@mark_known_issue("a recovered insert part is undecided, whatever the shard has committed since")
def test_restart_of_the_cluster_commits_no_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = [make_event("S1", index) for index in range(10)]
    cluster.get_api().save_events(events[:5])
    writer_name = cluster.get_status()["shards"][0]["writer"]
    other_names = sorted({*NODE_NAMES} - {writer_name})
    body = json.dumps({"shipment_ids": ["S1"], "to": "2026-04-01T00:00:00Z"})
    request = "POST", "/v1/shipments/erase", body, {"Content-Type": "application/json"}
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).send_request(*request).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*other_names)
    api = cluster.get_api(other_names[0])
    api.save_events(events[5:])
    cluster.run_command("local", "down")
    cluster.start_processes(*cluster.list_processes().keys() - {other_names[1]})
    api.save_events(make_batch(1))
    with expect_known_issue():
        assert api.get_timeline("S1")["events"] == events


@mark_known_issue("a decided entry does not record whether its erasure had committed")
def test_accept_loss_salvages_an_erasure_from_a_decided_entry(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    save_merged_part(cluster, event_count=10)
    journal_directory = cluster.get_data_directory("node-2") / "manifests"
    shutil.copytree(journal_directory, tmp_path / "journals")
    with cluster.pause_processes("node-1"):  # So node-2 is a holder.
        erase_shipments(api, ["S1"])
        cluster.kill_processes("node-2")
    shutil.copytree(tmp_path / "journals", journal_directory, dirs_exist_ok=True)
    for _ in range(8500):  # More than the edits that a coordinator retains.
        api.save_events(make_batch(1))
    merge_insert_parts(cluster, lambda: make_batch(1))
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()
    api.save_events(make_batch(1))
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    part_id = min(
        part["id"] for part in cluster.list_parts(0) if part["rows"] == 1 and part["level"]
    )
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        for path in list_part_files(cluster.get_data_directory(name)):
            if part_id in path.name:
                path.unlink()
    cluster.start_processes(*NODE_NAMES)
    command = "accept-loss", "--shard=1", "--yes"
    wait_until(
        lambda: cluster.run_command(*command, expected_exit_code=None).returncode == 0,
        "accept-loss",
    )
    result = api.save_events([make_event("S1")])
    with expect_known_issue():
        assert result.get("erased") == 1
