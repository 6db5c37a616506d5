"""`waybill verify`, the background scrub and the quarantine commands."""

import json
import os
import shutil
from pathlib import Path

import pytest

from harness.cluster import reserve_cluster
from harness.disk_faults import flip_bit, list_segment_files
from harness.events import assert_stored_once, make_batch
from harness.load import run_load
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.waiting import wait_until

EVENT_COUNT = 5000
JSON_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def save_part(cluster, event_count=EVENT_COUNT):
    """Give an empty shard one merged part. Return its events, its id and its file on each node."""
    events, paths = save_merged_part(cluster, event_count=event_count)
    return events, paths[0].stem, paths


def run_verify(cluster, *flags, expected_exit_code=0):
    """Return the report of each replica, by node name."""
    report = cluster.run_json_command("verify", *flags, expected_exit_code=expected_exit_code)
    assert report["ok"] is (expected_exit_code == 0)
    return {replica["node"]: replica for replica in report["replicas"]}


def replace_part_file(path, contents):
    """The node never sees a partly written file."""
    temporary_path = path.parents[2] / "replacement"
    temporary_path.write_bytes(contents)
    temporary_path.rename(path)


def plant_file(cluster, file_name, contents):
    """Put a file into the parts directory of node-0, and return its quarantine entry."""
    path = cluster.get_data_directory("node-0") / "parts" / file_name
    replace_part_file(path, contents)
    run_verify(cluster)
    assert not path.exists()
    entries = list_entries(cluster, "--node", "node-0")
    [entry] = [entry for entry in entries if Path(entry["path"]).read_bytes() == contents]
    return entry


def post_json(cluster, path, body, node_name="node-0"):
    return cluster.get_api(node_name).send_request("POST", path, json.dumps(body), JSON_HEADERS)


def test_verify_reads_every_replica_under_load(cluster, tmp_path):
    with run_load([cluster.get_api().url], tmp_path) as load:
        for _ in range(3):
            replicas = run_verify(cluster)
            assert sorted(replicas) == NODE_NAMES
            for replica in replicas.values():
                assert replica["checked_part_count"] == replica["part_count"] > 0
                assert replica["checked_bytes"] > 0
                assert (replica["damaged_parts"], replica["stray_files"]) == ([], [])
        load.wait_for_acknowledgements()
    assert "agrees with the manifest" in cluster.run_command("verify").stdout


def test_verify_heals_a_flipped_bit(cluster):
    _, part_id, paths = save_part(cluster)
    intact_bytes = paths[1].read_bytes()
    flip_bit(paths[1], len(intact_bytes) // 2)
    damaged_bytes = paths[1].read_bytes()

    replicas = run_verify(cluster, "--shard", cluster.get_status()["shards"][0]["id"])

    [part] = replicas["node-1"]["damaged_parts"]
    assert (part["id"], part["healed"]) == (part_id, True)
    assert replicas["node-0"]["damaged_parts"] == replicas["node-2"]["damaged_parts"] == []
    assert paths[1].read_bytes() == intact_bytes
    [entry] = [entry for entry in list_entries(cluster) if entry["reason"] == "corrupt"]
    assert (entry["node"], entry["bytes"]) == ("node-1", len(damaged_bytes))
    assert Path(entry["path"]).read_bytes() == damaged_bytes


def test_verify_heals_files_that_changed_under_a_cached_descriptor(cluster):
    events, _, paths = save_part(cluster)
    intact_bytes = paths[0].read_bytes()
    for damage_file in (
        Path.unlink,
        lambda path: os.truncate(path, 1000),
        lambda path: replace_part_file(path, bytes(len(intact_bytes))),
    ):
        assert len(cluster.get_api("node-0").export_events()) == len(events)
        damage_file(paths[0])
        run_verify(cluster)
        assert paths[0].read_bytes() == intact_bytes
    assert_stored_once(cluster.get_api("node-0").export_events(), events)


def test_verify_heals_a_segment_record(cluster):
    data_directory = cluster.get_data_directory("node-0")

    def damage_and_verify():
        """Return None if the part left its segment, after ten seconds, before it was checked."""
        [event] = make_batch(1)
        # A part stores text verbatim unless it ends with digits.
        event["description"] = f"<{event['shipment_id']}>"
        cluster.get_api().save_events([event])
        for path in list_segment_files(data_directory):
            if (offset := path.read_bytes().find(event["description"].encode())) >= 0:
                flip_bit(path, offset)
        return run_verify(cluster)["node-0"]["damaged_parts"]

    [part] = wait_until(damage_and_verify, "a damaged segment record")
    assert part["healed"] and ".segment" in part["detail"]


def test_verify_fails_without_an_intact_copy_until_one_is_supplied(cluster):
    events, part_id, paths = save_part(cluster)
    intact_bytes = paths[0].read_bytes()
    for path in paths:
        flip_bit(path, 1000)  # Copies that are damaged at different offsets heal each other.

    for replica in run_verify(cluster, expected_exit_code=1).values():
        assert (replica["state"], replica["missing_parts"]) == ("failed", [part_id])
        assert not any(part["healed"] for part in replica["damaged_parts"])
    wait_until(lambda: part_id in cluster.run_command("status").stdout, "the part in the status")
    refusal = cluster.run_command("quarantine", "purge", "--all", expected_exit_code=1).stderr
    assert "the last copies" in refusal and part_id in refusal
    assert [entry["part"] for entry in list_entries(cluster)].count(part_id) == len(NODE_NAMES)

    # The stray file is quarantined, and every replica finds it there.
    replace_part_file(paths[0], intact_bytes)
    wait_until(lambda: all(path.exists() for path in paths), "a new copy on each replica")
    run_verify(cluster)
    assert all(path.read_bytes() == intact_bytes for path in paths)
    assert_stored_once(cluster.get_api().export_events(), events)


def test_verify_and_the_quarantine_follow_a_split_and_a_replacement(cluster):
    events, part_id, paths = save_part(cluster)
    flip_bit(paths[0], paths[0].stat().st_size // 2)  # In a block.
    run_verify(cluster)
    [entry] = [entry for entry in list_entries(cluster) if entry["part"] == part_id]
    shard_id = entry["shard"]
    rack = cluster.list_processes("node")["node-0"]["rack"]
    spare_name = cluster.run_json_command("local", "add-node", "--rack", rack)["name"]
    successor_ids = cluster.run_json_command("shard", "split", shard_id, "--wait")["created_shards"]
    report = cluster.run_json_command("verify", "--shard", shard_id)
    assert {replica["shard"] for replica in report["replicas"]} == set(successor_ids)

    cluster.run_command("node", "replace", "node-0", spare_name, "--wait")
    assert sorted(run_verify(cluster)) == sorted(["node-1", "node-2", spare_name])
    [node] = [node for node in cluster.get_status()["nodes"] if node["name"] == "node-0"]
    assert node["quarantined_parts"] == len(list_entries(cluster, "--node", "node-0")) > 0
    result = cluster.run_json_command("quarantine", "restore", entry["id"], expected_exit_code=1)
    assert (result["inserted"], result["duplicates"] + result["unreadable"]) == (0, EVENT_COUNT)
    assert cluster.run_json_command("quarantine", "purge", entry["id"])["entries"] == [entry]
    assert_stored_once(cluster.get_api().export_events(), events)


def test_verify_follows_two_splits(cluster):
    first_id, second_id = cluster.run_json_command("shard", "split", 1, "--wait")["created_shards"]
    later_ids = cluster.run_json_command("shard", "split", second_id, "--wait")["created_shards"]
    cluster.wait_until_healthy()
    report = cluster.run_json_command("verify", "--shard", 1)
    assert {replica["shard"] for replica in report["replicas"]} == {first_id, *later_ids}


def test_commands_name_a_node_that_did_not_answer(cluster):
    entry = plant_file(cluster, "notes", b"no rows")
    cluster.kill_processes("node-2")
    replicas = run_verify(cluster, expected_exit_code=1)
    assert [replicas[name]["state"] for name in NODE_NAMES] == ["ok", "ok", "unreachable"]
    report = cluster.run_json_command("quarantine", "list", expected_exit_code=1)
    assert [node["node"] for node in report["unreachable_nodes"]] == ["node-2"]
    for selection in (entry["id"], "--all"):
        result = cluster.run_command("quarantine", "purge", selection, expected_exit_code=1)
        assert "node node-2 did not answer" in result.stderr


def test_scrub_heals_a_part_that_nothing_reads(new_cluster):
    new_cluster.directory.mkdir(exist_ok=True)
    (new_cluster.directory / "node.toml").write_text("scrub-min-pass-seconds = 1\n")
    new_cluster.bring_up("--shards", 1)
    _, _, paths = save_part(new_cluster)
    intact_bytes = paths[2].read_bytes()
    flip_bit(paths[2], 100)
    wait_until(lambda: list_entries(new_cluster, "--node", "node-2"), "a quarantine entry")
    wait_until(paths[2].exists, "a new copy of the part")
    assert paths[2].read_bytes() == intact_bytes


def test_restore_of_a_damaged_entry_counts_duplicates_and_unreadable_rows(cluster):
    events, part_id, paths = save_part(cluster)
    flip_bit(paths[0], paths[0].stat().st_size // 2)  # In a block.
    run_verify(cluster)
    [entry] = [entry for entry in list_entries(cluster) if entry["part"] == part_id]

    [details] = cluster.run_json_command("quarantine", "inspect", entry["id"])["entries"]
    assert details["footer"]["rows"] == details["readable"] + details["unreadable"] == EVENT_COUNT
    assert 0 < details["unreadable"] <= 256  # One block of a small part.
    assert "checksum" in cluster.run_command("quarantine", "inspect", entry["id"]).stdout
    result = cluster.run_json_command(
        "quarantine", "restore", "--node", "node-0", entry["id"], expected_exit_code=1
    )
    assert (result["inserted"], result["duplicates"], result["unreadable"]) == (
        0,
        details["readable"],
        details["unreadable"],
    )
    assert_stored_once(cluster.get_api().export_events(), events)


def test_foreign_entry_is_restored_only_with_the_flag(cluster, tmp_path):
    with reserve_cluster(tmp_path / "other" / "cluster") as other_cluster:
        other_cluster.bring_up("--shards", 1)
        events, _, paths = save_part(other_cluster)
        shutil.copy(paths[0], tmp_path / "foreign")
    foreign_bytes = (tmp_path / "foreign").read_bytes()
    truncated_entry = plant_file(cluster, "truncated", foreign_bytes[: len(foreign_bytes) // 2])
    entry = plant_file(cluster, paths[0].name, foreign_bytes)
    assert (entry["reason"], entry["shard"]) == ("foreign", None)

    def count_reported_entries():
        status = cluster.get_status()
        [replica] = [r for r in status["shards"][0]["replicas"] if r["node"] == "node-0"]
        [node] = [node for node in status["nodes"] if node["name"] == "node-0"]
        return replica["quarantined_parts"], node["quarantined_parts"]

    wait_until(lambda: count_reported_entries() == (2, 2), "both entries in the status")
    for entry_id in (entry["id"], truncated_entry["id"]):
        result = cluster.run_command("quarantine", "restore", entry_id, expected_exit_code=1)
        assert "--allow-foreign" in result.stderr
    assert cluster.get_api().count_events() == 0

    def restore_entry(entry_id, exit_code=0):
        result = cluster.run_json_command(
            "quarantine", "restore", "--allow-foreign", entry_id, expected_exit_code=exit_code
        )
        return result["inserted"], result["duplicates"]

    first_count, _ = restore_entry(truncated_entry["id"], exit_code=1)  # Rows are missing.
    assert 0 < first_count < EVENT_COUNT
    assert restore_entry(entry["id"]) == (EVENT_COUNT - first_count, first_count)
    assert restore_entry(entry["id"]) == (0, EVENT_COUNT)
    assert_stored_once(cluster.get_api().export_events(), events)
    assert Path(entry["path"]).read_bytes() == foreign_bytes

    cluster.run_command("quarantine", "purge", "--all")
    wait_until(lambda: count_reported_entries() == (0, 0), "no entry in the status")


@pytest.mark.parametrize("remedy", ["restore", "discard"])
def test_purge_keeps_the_only_copy_of_a_row(cluster, tmp_path, remedy):
    with reserve_cluster(tmp_path / "other" / "cluster") as other_cluster:
        other_cluster.bring_up("--shards", 1)
        events, _, paths = save_part(other_cluster)
        entry = plant_file(cluster, paths[0].name, paths[0].read_bytes())
    plant_file(cluster, "notes", b"no rows")
    cluster.get_api().save_events(events[1:])

    refusal = cluster.run_command("quarantine", "purge", "--all", expected_exit_code=1).stderr
    assert entry["id"] in refusal and "lacks at least 1 of its events" in refusal
    assert list_entries(cluster) == [entry]

    if remedy == "restore":
        cluster.run_command("quarantine", "restore", "--allow-foreign")
    flags = ["--allow-data-loss"] if remedy == "discard" else []
    assert cluster.run_json_command("quarantine", "purge", "--all", *flags)["entries"] == [entry]
    assert cluster.get_api().count_events() == len(events) - (remedy == "discard")


def test_purge_keeps_a_whole_segment_until_it_is_restored(cluster, tmp_path):
    events = make_batch(10)
    with reserve_cluster(tmp_path / "other" / "cluster") as other_cluster:
        other_cluster.bring_up("--shards", 1)
        other_cluster.get_api().save_events(events)
        other_cluster.kill_processes(*NODE_NAMES)
        segments = [
            path.read_bytes()
            for name in NODE_NAMES
            for path in list_segment_files(other_cluster.get_data_directory(name))
        ]
    plant_file(cluster, "renamed", max(segments, key=lambda segment: len(segment.rstrip(b"\0"))))
    refusal = cluster.run_command("quarantine", "purge", "--all", expected_exit_code=1).stderr
    assert "lacks at least 10 of its events" in refusal

    cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert_stored_once(cluster.get_api().export_events(), events)
    cluster.run_command("quarantine", "purge", "--all")


def test_purge_deletes_only_the_selected_entries(cluster):
    first_entry = plant_file(cluster, "first", b"first contents")
    second_entry = plant_file(cluster, "second", b"second contents")
    decoy_path = cluster.get_data_directory("node-0").parent / "decoy.data"
    decoy_path.write_text("not an entry")

    assert "--all" in cluster.run_command("quarantine", "purge", expected_exit_code=1).stderr
    cluster.run_command("quarantine", "purge", "--all", first_entry["id"], expected_exit_code=2)
    for entry_id in ("../../decoy", str(decoy_path.with_suffix("")), "", "*"):
        cluster.run_command(
            "quarantine", "purge", entry_id, expected_exit_code=1 if entry_id else 2
        )
        body = {"node": "node-0", "id": entry_id}
        assert post_json(cluster, "/v1/quarantine/purge", body).parse_json()["entries"] == []
        assert post_json(cluster, "/v1/quarantine/inspect", body).parse_json()["failure"]
    assert decoy_path.exists()
    assert len(list_entries(cluster)) == 2

    purged_entries = cluster.run_json_command("quarantine", "purge", first_entry["id"])["entries"]
    assert purged_entries == [first_entry]
    assert not Path(first_entry["path"]).exists()
    assert list_entries(cluster) == [second_entry]


def test_endpoints_refuse_invalid_requests(cluster):
    api = cluster.get_api()
    for path in ("/v1/verify", "/v1/quarantine/restore", "/v1/quarantine/purge"):
        api.send_request("GET", path).parse_error(405)
        api.send_request("POST", path, "{}", {"Content-Type": "text/plain"}).parse_error(415)
    for path, body, status_code, expected_text in [
        ("/v1/quarantine/purge", {"node": "node-0"}, 400, '"all"'),
        ("/v1/quarantine/purge", {"node": "node-0", "all": False}, 400, '"all"'),
        ("/v1/quarantine/purge", {"node": "node-0", "all": "yes"}, 400, "boolean"),
        ("/v1/quarantine/purge", {"all": True}, 400, '"node"'),
        ("/v1/quarantine/purge", {"node": "coordinator-0", "all": True}, 404, "coordinator-0"),
        ("/v1/quarantine/restore", {"node": "node-0"}, 400, '"id"'),
        ("/v1/verify", {"job": "0" * 16}, 400, '"job"'),
        ("/v1/verify", {"shard": 99}, 404, "99"),
    ]:
        assert expected_text in post_json(cluster, path, body).parse_error(status_code)["message"]


def test_any_gateway_reports_a_job_that_another_started(cluster):
    _, part_id, paths = save_part(cluster)
    flip_bit(paths[0], 100)
    job_id = post_json(cluster, "/v1/verify", {}, "node-2").parse_json()["job"]
    wait_until(lambda: list_entries(cluster, "--node", "node-0"), "a quarantine entry")
    [part] = run_verify(cluster, "--job", job_id)["node-0"]["damaged_parts"]
    assert part["id"] == part_id


def test_token_of_a_restore_has_a_history_id(cluster):
    _, part_id, paths = save_part(cluster)
    flip_bit(paths[0], paths[0].stat().st_size // 2)
    run_verify(cluster)
    [entry] = [entry for entry in list_entries(cluster) if entry["part"] == part_id]
    api, request = cluster.get_api(), {"node": "node-0", "id": entry["id"]}

    def get_token():
        progress = post_json(cluster, "/v1/quarantine/restore", request).parse_json()
        request["job"] = progress["job"]
        return progress["finished"] and progress["token"]

    token = wait_until(get_token, "the end of the restore")
    assert len(token) == len(api.save_events(make_batch(1))["token"]) == 48
