"""Local times in clusters with different tzdata."""

import shutil

from harness.events import make_event
from harness.time_zones import ZONE


def create_other_tzdata(tmp_path):
    """Return an environment in which ZONE has no summer time."""
    zone_path = tmp_path / "zoneinfo" / ZONE
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    return {"TZDIR": str(tmp_path / "zoneinfo")}


def save_times(cluster, shipment_id, *times):
    events = [make_event(shipment_id) | {"event_time": time} for time in times]
    cluster.get_api().save_events(events, timezone=ZONE)


def count_shipment_events(cluster, shipment_id):
    return len(cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"])
