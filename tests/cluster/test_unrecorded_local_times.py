"""A local time that an earlier release has stored without a record of its offset is stored once."""

from harness import upgrades
from harness.api import retry_request
from harness.events import make_event
from harness.golden import copy_golden_backup
from harness.local_times import count_shipment_events, save_times
from harness.operations import run_operation
from harness.time_zones import ZONE


def post_events(cluster, events, **parameters):
    api = cluster.get_api()
    return retry_request(lambda: api.post_events(events, timezone=ZONE, **parameters))


def test_resend_with_another_offset_is_refused_after_the_finalize(new_cluster):
    upgrades.start_previous_release(new_cluster, "--shards", 2)
    # Release 2 stored this row, and no offset, for 00:30 in ZONE under rules without summer time.
    save_times(new_cluster, "resent", "2026-07-14T23:30:00Z")
    save_times(new_cluster, "series", "2026-07-20T10:00:00Z", "2026-07-20T11:00:00Z")
    upgrades.replace_binary(new_cluster)
    upgrades.finalize_upgrade(new_cluster)

    resent_event = make_event("resent") | {"event_time": "2026-07-15T00:30:00"}
    new_event = make_event("new") | {"event_time": "2026-07-15T00:40:00"}
    error = post_events(new_cluster, [new_event, resent_event]).parse_error(400)["message"]
    assert "line 2" in error and "append the offset" in error
    assert count_shipment_events(new_cluster, "new") == 0
    result = post_events(new_cluster, [new_event, resent_event], on_invalid="report").parse_json()
    assert result["inserted"] == 1 and [event["index"] for event in result["rejected"]] == [1]
    save_times(new_cluster, "resent", "2026-07-15T00:30:00+01:00")
    assert count_shipment_events(new_cluster, "resent") == 1

    # Resends under unchanged rules, and shifted copies from after the finalize, are no evidence.
    save_times(new_cluster, "series", "2026-07-20T12:00:00", "2026-07-20T13:00:00")
    save_times(new_cluster, "series", "2026-07-20T14:00:00+02:00")
    save_times(new_cluster, "series", "2026-07-20T15:00:00")
    assert count_shipment_events(new_cluster, "series") == 4


def test_resend_with_another_offset_is_refused_after_a_restore_from_release_2(
    new_cluster, tmp_path
):
    new_cluster.bring_up("--shards", 1)
    run_operation(new_cluster, "restore", copy_golden_backup(2, tmp_path / "backup"))
    timeline = new_cluster.get_api().get_timeline("1Z00000000", consistency="strong")
    event = timeline["events"][0]
    # As if the earlier rules of ZONE had had the offset 0.
    resent_event = event | {"event_time": event["event_time"].removesuffix("Z")}
    assert (
        "append the offset" in post_events(new_cluster, [resent_event]).parse_error(400)["message"]
    )
    assert count_shipment_events(new_cluster, "1Z00000000") == len(timeline["events"])
