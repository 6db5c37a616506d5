"""Checks the erasures and the change feed of a history. Performs no I/O."""

import bisect
import collections
import dataclasses
import math

from harness.checker import BOUNDED_STALENESS_SECONDS, Violation, describe_exchange, describe_read
from harness.history import Event

STALENESS_SECONDS = {"strong": 0, "bounded": BOUNDED_STALENESS_SECONDS, "stale": math.inf}


@dataclasses.dataclass(slots=True)
class EventTimes:
    """When the first request to save an event, or to erase it, was sent and acknowledged."""

    send_time: float = math.inf
    acknowledgement_time: float = math.inf
    erasure_send_time: float = math.inf
    erasure_acknowledgement_time: float = math.inf


class ChangeChecker:
    """The feed also has the events of other_writes, which no erasure covers."""

    def __init__(self, history, other_writes=()):
        self.history = history
        self.violations = []
        self.times = collections.defaultdict(EventTimes)
        self.events_by_shipment = collections.defaultdict(set)
        for write in history.writes:
            for event in write.events:
                self.events_by_shipment[event.shipment_id].add(event)
        for write in [*history.writes, *other_writes]:
            self.add_write(write)
        for erasure in history.erasures:
            self.add_erasure(erasure)
        self.expired_events = {event for event in self.times if event.event_time < history.cutoff}

    def add_write(self, write):
        exchange = write.exchange
        for event in write.events if write.is_valid else []:
            times = self.times[event]
            times.send_time = min(times.send_time, exchange.start_time)
        for event in write.list_acknowledged_events():
            times = self.times[event]
            times.acknowledgement_time = min(times.acknowledgement_time, exchange.end_time)

    def add_erasure(self, erasure):
        exchange = erasure.exchange
        for event in filter(erasure.covers_event, self.events_by_shipment[erasure.shipment_id]):
            times = self.times[event]
            times.erasure_send_time = min(times.erasure_send_time, exchange.start_time)
            if exchange.status_code == 200:
                times.erasure_acknowledgement_time = min(
                    times.erasure_acknowledgement_time, exchange.end_time
                )

    def report_violation(self, rule, event, context):
        message = f"{context}: {event.text} with {self.times.get(event)}"
        self.violations.append(Violation(rule, message))

    def may_be_removed(self, event, end_time):
        has_expired = event in self.expired_events and self.history.cutoff_request_time <= end_time
        return has_expired or self.times[event].erasure_send_time <= end_time

    def check_all(self):
        for read in [*self.history.reads, self.history.final_read]:
            self.check_read(read)
        self.check_feed()
        return self.violations

    def list_events_in_scope(self, read):
        return [
            event
            for shipment_id in read.shipment_ids or list(self.events_by_shipment)
            for event in self.events_by_shipment[shipment_id]
            if read.covers_time(event.event_time)
        ]

    def check_read(self, read):
        fresh_time = read.start_time - STALENESS_SECONDS[read.consistency]
        for event in read.events:
            if event not in self.times:
                self.report_violation("invented_event", event, describe_read(read))
            elif self.times[event].erasure_acknowledgement_time < fresh_time:
                self.report_violation("erased_event_read", event, describe_read(read))
        if not read.is_complete:
            return
        returned_events = set(read.events)
        latest_times = {event.shipment_id: event.event_time for event in read.events}
        required_count, allowed_count = 0, 0
        for event in self.list_events_in_scope(read):
            times = self.times[event]
            is_required = times.acknowledgement_time < fresh_time and not self.may_be_removed(
                event, read.end_time
            )
            required_count += is_required
            allowed_count += (
                times.send_time <= read.end_time
                and times.erasure_acknowledgement_time >= fresh_time
            )
            if read.kind == "latest":
                is_absent = event.event_time > latest_times.get(event.shipment_id, "")
            else:
                is_absent = read.kind != "count" and event not in returned_events
            if is_required and is_absent:
                self.report_violation("kept_event_not_read", event, describe_read(read))
        if read.kind == "count" and not required_count <= read.count <= allowed_count:
            expected = f"{required_count} to {allowed_count}"
            message = f"{describe_read(read)} is {read.count}, expected {expected}"
            self.violations.append(Violation("wrong_count", message))

    def check_feed(self):
        """Apply the pages in order. After an empty one, the copy must be as a bounded read."""
        pages = self.history.feed_pages
        insert_indexes, removal_indexes = self.apply_pages()
        empty_indexes = [index for index, page in enumerate(pages) if not page.changes]

        def find_deadline_index(acknowledgement_time):
            position = bisect.bisect_right(
                empty_indexes,
                acknowledgement_time + BOUNDED_STALENESS_SECONDS,
                key=lambda index: pages[index].exchange.start_time,
            )
            return empty_indexes[position] if position < len(empty_indexes) else None

        for event, times in self.times.items():
            index = find_deadline_index(times.acknowledgement_time)
            if index is not None and insert_indexes.get(event, math.inf) > index:
                exchange = pages[index].exchange
                if not self.may_be_removed(event, exchange.end_time):
                    self.report_violation("missing_change", event, describe_exchange(exchange))
            index = find_deadline_index(times.erasure_acknowledgement_time)
            is_copied = index is not None and event in insert_indexes
            if is_copied and removal_indexes.get(event, math.inf) > index:
                context = describe_exchange(pages[index].exchange)
                self.report_violation("missing_erasure", event, context)
        own_events = set().union(*self.events_by_shipment.values())
        copied_events = (insert_indexes.keys() - removal_indexes.keys()) & own_events
        copied_events -= self.expired_events
        for event in copied_events ^ set(self.history.final_read.events):
            self.report_violation("feed_differs_from_export", event, "at the end")

    def apply_pages(self):
        """Return the index of the page that inserted each event, and of the one that removed it."""
        insert_indexes, removal_indexes = {}, {}
        copies = collections.defaultdict(dict)  # By shipment, the events by digest.
        last_send_times = collections.defaultdict(lambda: -math.inf)  # By shipment.
        for index, page in enumerate(self.history.feed_pages):
            context = describe_exchange(page.exchange)
            for change in page.changes:
                if change["type"] != "event":
                    for event in remove_events(copies[change["shipment_id"]], change):
                        removal_indexes[event] = index
                        if self.times[event].erasure_send_time > page.exchange.end_time:
                            self.report_violation("invented_erasure", event, context)
                    continue
                event = Event.from_fields(change["event"])
                times = self.times.get(event)
                if times is None or times.send_time > page.exchange.end_time:
                    self.report_violation("invented_event", event, context)
                    continue
                if event in insert_indexes:
                    self.report_violation("duplicate_change", event, context)
                elif times.acknowledgement_time < last_send_times[event.shipment_id]:
                    self.report_violation("wrong_change_order", event, context)
                insert_indexes.setdefault(event, index)
                copies[event.shipment_id][change["event_digest"]] = event
                last_send_times[event.shipment_id] = max(
                    last_send_times[event.shipment_id], times.send_time
                )
        return insert_indexes, removal_indexes


def remove_events(events_by_digest, change):
    """Apply a change to the events of its shipment, and return those that it removed."""
    digests = [
        digest
        for digest, event in events_by_digest.items()
        if (change["type"] == "retract" and digest == change["event_digest"])
        or (change["type"] == "erase" and change.get("from", "") <= event.event_time < change["to"])
    ]
    return [events_by_digest.pop(digest) for digest in digests]


def find_change_violations(history, other_writes=()):
    return ChangeChecker(history, other_writes).check_all()
