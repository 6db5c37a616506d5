"""A shard in which release 4.0.0 has stored events twice heals, also beside that release."""

from harness.commands import BINARY_PATH, run_tool
from harness.golden import reserve_golden_ports
from harness.golden_duplicates import (
    ARCHIVE_PATH,
    DAY_COUNT,
    RESENT_COUNT,
    make_day_events,
)
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until

SHIPMENT_IDS = [event["shipment_id"] for event in make_day_events(0)[:RESENT_COUNT]]


def count_resent_events(api):
    return api.count_events(where={"shipment_id": SHIPMENT_IDS})


def test_events_that_are_stored_twice_heal_once_two_replicas_are_upgraded(tmp_path):
    with reserve_golden_ports(tmp_path / "cluster") as cluster:
        cluster.has_duplicate_events = True
        cluster.directory.mkdir()
        run_tool("tar", "--extract", "--no-same-owner", "-f", ARCHIVE_PATH, "-C", cluster.directory)
        cluster.bring_up("--binary", get_release_binary(4))
        expected_count = DAY_COUNT * RESENT_COUNT
        assert count_resent_events(cluster.get_api()) == expected_count + RESENT_COUNT

        for name in NODE_NAMES[:2]:
            cluster.run_command("local", "stop", name)
            cluster.run_command("local", "start", name, "--binary", BINARY_PATH)
            wait_until(cluster.get_api(name).is_ready, f"the readiness of {name}")
        for api in map(cluster.get_api, NODE_NAMES):
            wait_until(lambda api=api: count_resent_events(api) == expected_count, "one copy")
            assert len(api.get_timeline(SHIPMENT_IDS[0])["events"]) == DAY_COUNT
        cluster.wait_until_healthy()
        cluster.run_command("verify")
