"""Events of one shipment with equal times are ordered by commit."""

import shutil

from harness.cluster import reserve_cluster
from harness.commands import run_tool
from harness.etcd import erase_etcd
from harness.events import make_event, make_shipment_id
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until


def save_ties(api, shipment_id, events, count=12):
    """Save count more events with one time, one after the other, and append them to events."""
    for _ in range(count):
        events.append(make_event(shipment_id, status=f"step-{len(events)}"))
        api.save_events(events[-1:])


def read_pages(read_page):
    events, cursor = [], {}
    while True:
        page = read_page(cursor)
        events += page["events"]
        if "next_cursor" not in page:
            return events
        cursor = {"cursor": page["next_cursor"]}


def assert_order(api, events):
    shipment_id = events[0]["shipment_id"]
    assert api.get_latest([shipment_id])[shipment_id] == events[-1]
    for order, expected in [("asc", events), ("desc", events[::-1])]:
        options = {"order": order, "limit": 5}
        query = {"where": {"shipment_id": shipment_id}, **options}
        assert expected == read_pages(
            lambda cursor, options=options: api.get_timeline(shipment_id, **options, **cursor)
        )
        assert expected == read_pages(
            lambda cursor, query=query: api.run_query(
                "/v1/query", query | cursor, consistency="strong"
            ).parse_json()
        )


def test_order_survives_merges_resends_and_a_split(new_cluster):
    new_cluster.bring_up("--shards", 1)
    api, shipment_id, events = new_cluster.get_api(), make_shipment_id(), []
    save_ties(api, shipment_id, events)
    assert_order(api, events)
    wait_until(lambda: any(part["level"] > 0 for part in new_cluster.list_parts(0)), "a merge")
    assert api.save_events(events[:3])["duplicates"] == 3
    new_cluster.run_command("shard", "split", 1, "--wait")
    save_ties(api, shipment_id, events)
    assert_order(api, events)


def test_order_survives_a_recovery(cluster):
    api, shipment_id, events = cluster.get_api(), make_shipment_id(), []
    save_ties(api, shipment_id, events)
    erase_etcd(cluster)
    wait_until(lambda: cluster.get_status()["freeze_reason"], "the frozen log")
    cluster.run_command("recover")
    save_ties(api, shipment_id, events)
    assert_order(api, events)


def test_order_survives_a_restore_into_a_younger_cluster(cluster, tmp_path):
    shipment_id, events = make_shipment_id(), []
    save_ties(cluster.get_api(), make_shipment_id(), [], count=200)  # Advances the log.
    save_ties(cluster.get_api(), shipment_id, events)
    cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        target.run_command("restore", tmp_path / "backups", "--wait")
        save_ties(target.get_api(), shipment_id, events)
        assert_order(target.get_api(), events)


def test_order_survives_a_failback(cluster, tmp_path):
    shipment_id, events = make_shipment_id(), []
    save_ties(cluster.get_api(), shipment_id, events)
    cluster.run_command("backup", tmp_path / "primary", "--wait")
    with reserve_cluster(tmp_path / "standby") as standby:
        standby.bring_up("--shards", 1)
        standby.run_command("restore", tmp_path / "primary", "--wait")
        save_ties(standby.get_api(), shipment_id, events)
        standby.run_command("backup", tmp_path / "secondary", "--wait")
    cluster.run_command("restore", tmp_path / "secondary", "--wait")
    save_ties(cluster.get_api(), shipment_id, events)
    assert_order(cluster.get_api(), events)


def test_order_survives_a_restore_into_a_snapshot(new_cluster, tmp_path):
    cluster, shipment_id, events = new_cluster, make_shipment_id(), []
    cluster.bring_up("--shards", 1)
    save_ties(cluster.get_api(), shipment_id, events)
    cluster.run_command("local", "down")
    run_tool("cp", "--archive", "--sparse=always", cluster.directory, tmp_path / "snapshot")
    cluster.bring_up()
    save_ties(cluster.get_api(), make_shipment_id(), [], count=200)  # Advances the log.
    save_ties(cluster.get_api(), shipment_id, events)
    cluster.run_command("backup", tmp_path / "backups", "--wait")
    cluster.run_command("local", "down")
    shutil.rmtree(cluster.directory)
    shutil.move(tmp_path / "snapshot", cluster.directory)
    cluster.bring_up()
    cluster.run_command("restore", tmp_path / "backups", "--wait")
    save_ties(cluster.get_api(), shipment_id, events)
    assert_order(cluster.get_api(), events)


def test_cursor_of_the_previous_release_stays_valid(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    api, shipment_id = new_cluster.get_api(), make_shipment_id()
    save_ties(api, shipment_id, [])
    events = api.get_timeline(shipment_id)["events"]
    cursor = api.get_timeline(shipment_id, limit=4)["next_cursor"]
    replace_binary(new_cluster)
    finalize_upgrade(new_cluster)
    save_ties(api, shipment_id, events)
    assert_order(api, events)
    assert api.get_timeline(shipment_id, cursor=cursor)["events"] == events[4:]
