"""Events of a given age, and the retention commands."""

import datetime
import os

from harness.events import TIME_FORMAT, make_event, make_shipment_id
from harness.waiting import wait_until

DAY = datetime.timedelta(days=1)


def get_current_time():
    return datetime.datetime.now(datetime.UTC)


def make_aged_events(event_count, age, random_byte_count=16):
    """Return events of new shipments whose time was age ago, each with a unique description."""
    event_time = (get_current_time() - age).strftime(TIME_FORMAT)
    return [
        make_event(
            make_shipment_id(),
            event_time=event_time,
            # A part stores text verbatim unless it ends with digits.
            description=os.urandom(random_byte_count).hex() + ".",
        )
        for _ in range(event_count)
    ]


def get_retention(cluster):
    return cluster.run_json_command("retention", "show")


def get_cutoff(cluster):
    return datetime.datetime.fromisoformat(get_retention(cluster)["cutoff"])


def save_merged_events(cluster, events):
    """Save events, which must all have one age, and wait until merged parts hold them."""
    cluster.get_api().save_events(events[::2])
    cluster.get_api().save_events(events[1::2])
    shard_indexes = range(len(cluster.get_status()["shards"]))
    wait_until(
        lambda: all(part["level"] for index in shard_indexes for part in cluster.list_parts(index)),
        "insert merges",
    )
