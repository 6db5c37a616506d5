"""Generates the batches and the reads of a recorded load."""

import ctypes
import datetime
import itertools
import time

from harness.history import Read

# Far from the times that other generators use, so that a time range separates their events.
BASE_TIME = datetime.datetime(2020, 1, 1)
SECONDS_PER_DAY = 86_400
TIME_RANGE_SECONDS = 2_000 * SECONDS_PER_DAY  # All events lie this close to BASE_TIME.
ACTIVE_SHIPMENT_COUNT = 40
EVENTS_PER_SHIPMENT = 25
SCAN_EVENT_BUDGET = 2_000  # The mean number of events that a count or an export covers.

XXHASH_LIBRARY = ctypes.CDLL("libxxhash.so.0")
XXHASH_LIBRARY.XXH3_64bits.argtypes = (ctypes.c_char_p, ctypes.c_size_t)
XXHASH_LIBRARY.XXH3_64bits.restype = ctypes.c_uint64


def compute_checksum(data):
    return XXHASH_LIBRARY.XXH3_64bits(data, len(data))


def hash_shipment_id(shipment_id):
    """Return the shard key."""
    return compute_checksum(shipment_id.encode())


def format_event_time(offset_seconds):
    event_time = BASE_TIME + datetime.timedelta(seconds=offset_seconds)
    return event_time.isoformat(timespec="microseconds") + "Z"


FIRST_TIME = format_event_time(-TIME_RANGE_SECONDS)
END_TIME = format_event_time(TIME_RANGE_SECONDS)


class Workload:
    """Thread-safe, if each thread passes its own random.Random as rng."""

    def __init__(self, intern_event):
        self.intern_event = intern_event
        self.start_time = time.monotonic()
        self.serials = itertools.count()
        self.last_serial = 0
        self.batches = []

    def get_current_offset(self):
        """Return the offset from BASE_TIME, in seconds, of an event that happens now."""
        return time.monotonic() - self.start_time

    def choose_shipment_id(self, rng):
        """Return one of the active shipments, which change as events are generated."""
        first_index = self.last_serial // EVENTS_PER_SHIPMENT
        return f"shipment/{first_index + rng.randrange(ACTIVE_SHIPMENT_COUNT)}"

    def make_event(self, rng, offset_seconds=None, shipment_id=None, **fields):
        """Return a new event. Times are coarse and event ids repeat, so that both have ties."""
        self.last_serial = serial = next(self.serials)
        if offset_seconds is None:
            offset_seconds = round(self.get_current_offset(), 1)
        return self.intern_event(
            {
                "shipment_id": shipment_id or self.choose_shipment_id(rng),
                "event_time": format_event_time(offset_seconds),
                "event_id": f"event-{serial // 2}",
                "status": rng.choice(["picked_up", "in_transit", "delivered"]),
                "weight_kg": rng.randrange(1000) + rng.uniform(0.1, 0.9),
                "scan": {"serial": serial, "codes": [2**70 + serial, "Z\u00fcrich", None]},
                **fields,
            }
        )

    def make_new_events(self, rng, event_count, late_fraction):
        return [
            self.make_event(rng, -rng.randrange(3 * SECONDS_PER_DAY))
            if rng.random() < late_fraction
            else self.make_event(rng)
            for _ in range(event_count)
        ]

    def choose_sent_batch(self, rng):
        """Return a batch that may still be in flight, or one that may long have been merged."""
        return rng.choice(self.batches[-3:] if rng.random() < 0.5 else self.batches)

    def make_batch(self, rng):
        kind = rng.choices(["new", "late", "resent", "overlapping"], [6, 1, 1, 2])[0]
        if kind == "resent" and self.batches:
            return self.choose_sent_batch(rng)
        events = self.make_new_events(rng, rng.randint(1, 30), 1.0 if kind == "late" else 0.02)
        if kind == "overlapping" and self.batches:
            candidates = self.choose_sent_batch(rng) + self.choose_sent_batch(rng) + events
            events += rng.choices(candidates, k=rng.randint(1, 20))
            rng.shuffle(events)
        self.batches.append(events)
        return events

    def make_read(self, rng, tokens):
        """Return a Read that has not run. Most reads concern the latest writes."""
        read = Read(
            kind=rng.choices(["timeline", "latest", "count", "export"], [12, 4, 3, 1])[0],
            consistency=rng.choice(["bounded", "strong", "stale"]),
            token=rng.choice([None, None, tokens[-1], rng.choice(tokens)]) if tokens else None,
        )
        if read.kind in ("count", "export"):
            read.from_time, read.to_time = self.choose_scan_range(rng)
            return read
        shipment_ids = {
            rng.choice(self.choose_sent_batch(rng)).shipment_id if self.batches else "unknown"
            for _ in range(1 if read.kind == "timeline" else rng.randint(1, 8))
        }
        read.shipment_ids = sorted(shipment_ids)
        if rng.random() < 0.2:
            read.to_time = format_event_time(round(self.get_current_offset() - rng.random(), 1))
        if read.kind == "timeline":
            read.order = rng.choice(["asc", "desc"])
            read.limit = rng.choice([3, 10, 1000, 1000])
            if rng.random() < 0.2:
                read.from_time = format_event_time(-rng.randrange(3 * SECONDS_PER_DAY))
        return read

    def choose_scan_range(self, rng):
        if rng.random() * self.last_serial < SCAN_EVENT_BUDGET / 2:
            return FIRST_TIME, END_TIME
        now = self.get_current_offset()
        start_offset = round(rng.choice([now - 1.5, rng.uniform(0, now)]), 1)
        return format_event_time(start_offset), format_event_time(start_offset + 2)
