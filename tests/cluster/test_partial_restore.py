"""Restores of a period or a shipment."""

import json
import random

from harness.backups import get_failure, list_stored_parts
from harness.cluster import reserve_cluster
from harness.erasure import erase_shipments
from harness.events import decode_ndjson, format_time, make_event, sort_events
from harness.operations import get_refusal, run_operation
from harness.scenarios import wait_for_insert_merges

EVENTS_PER_DAY = 4500  # Enough for a part of its own.


def export_events(cluster):
    return sort_events(decode_ndjson(cluster.run_command("export", "--consistency=strong").stdout))


def test_restore_inserts_exactly_the_selected_events(cluster, tmp_path):
    rng, directory, day_seconds = random.Random(1), tmp_path / "backups", 86400
    events = [
        make_event(f"S{rng.randrange(50)}", day * day_seconds + index)
        for day in range(4)
        for index in range(EVENTS_PER_DAY)
    ]
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        source.get_api().save_events(events[::2])
        source.get_api().save_events(events[1::2])
        wait_for_insert_merges(source, 0)
        erase_shipments(source.get_api(), ["S0"])
        run_operation(source, "backup", directory)
        events = export_events(source)

    restored_indexes = set()
    for first, end, shipment_id in [
        (day_seconds - 10, 2 * day_seconds + 100, None),  # A whole part, and a share of the next.
        (None, None, "S1"),
        (None, None, "S0"),
        (None, None, "unknown"),
        (100, 3 * day_seconds + 7, "S2"),
        (None, 1, None),
        (3 * day_seconds + EVENTS_PER_DAY - 5, None, None),
    ]:
        first_time, end_time = (time and format_time(time) for time in (first, end))
        values = {"from": first_time, "to": end_time, "shipment": shipment_id}
        flags = [f"--{name}={value}" for name, value in values.items() if value]
        indexes = {
            index
            for index, event in enumerate(events)
            if (first_time or "") <= event["event_time"] < (end_time or "9")
            and shipment_id in (None, event["shipment_id"])
        }
        restore = run_operation(cluster, "restore", directory, *flags)["restore"]
        assert restore["inserted"] == len(indexes - restored_indexes), flags
        assert [restore.get(name) for name in ("from", "to", "shipment_id")] == [*values.values()]
        restored_indexes |= indexes
        assert export_events(cluster) == [events[index] for index in sorted(restored_indexes)]

    for path in list_stored_parts(directory).values():
        path.unlink()
    assert "is missing" in get_failure(cluster, "restore", directory, "--shipment=S3")
    assert run_operation(cluster, "restore", directory, "--to=2020-01-01T00:00:00Z")

    time = format_time(0)
    assert "is not before" in get_refusal(
        cluster, "restore", directory, "--from", time, "--to", time
    )
    assert '"from"' in get_refusal(cluster, "restore", directory, "--from=yesterday")
    body = json.dumps({"kind": "backup", "directory": str(directory), "from": time})
    response = cluster.get_api().send_request(
        "POST", "/v1/operations", body, {"Content-Type": "application/json"}
    )
    assert "only restore takes" in response.parse_error(400)["message"]
