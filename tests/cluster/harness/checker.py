"""Checks a History against docs/guarantees.md. Performs no I/O."""

import bisect
import collections
import dataclasses
import itertools
import math
from typing import NamedTuple

from harness.api import RETRYABLE_STATUS_CODES

BOUNDED_STALENESS_SECONDS = 1.0
MAX_TOKEN = "\U0010ffff"


class Violation(NamedTuple):
    rule: str
    message: str


@dataclasses.dataclass(slots=True)
class EventFacts:
    """The first time at which the clients knew each fact about an event."""

    send_time: float = math.inf
    acknowledgement_time: float = math.inf
    observation_time: float = math.inf
    least_token: str = MAX_TOKEN
    write_indexes: set[int] = dataclasses.field(default_factory=set)  # Of the writes that held it.


def describe_read(read):
    return (
        f"{read.kind} (consistency={read.consistency}, token={read.token}, "
        f"shipment_ids={read.shipment_ids[:3]}, from={read.from_time}, to={read.to_time}) "
        f"via {[exchange.node_name for exchange in read.exchanges][:5]} "
        f"at {read.start_time:.3f}-{read.end_time:.3f}"
    )


def describe_exchange(exchange):
    return (
        f"response {exchange.status_code} {str(exchange.body)[:400]} from {exchange.node_name} "
        f"at {exchange.start_time:.3f}-{exchange.end_time:.3f}"
    )


def is_retryable_error_well_formed(exchange):
    error = exchange.body.get("error")
    return (
        isinstance(error, dict)
        and bool(error.get("code") and error.get("message"))
        and error.get("retryable") is True
        and isinstance(error.get("retry_after_ms"), int)
        and error["retry_after_ms"] >= 0
        and (exchange.retry_after or "").isdigit()
    )


class HistoryChecker:
    def __init__(self, history):
        self.history = history
        self.reads = [*history.reads, history.final_read]
        self.final_events = set(history.final_read.events)
        self.violations = []
        self.tie_orders = set()  # Pairs of events with one shipment and time, in ascending order.
        self.export_tie_orders = set()  # Before cluster version 4, an export orders ties by hash.
        self.facts = collections.defaultdict(EventFacts)
        self.collect_facts()
        self.events_by_time = sorted(self.facts, key=lambda event: event.event_time)
        self.events_by_shipment = collections.defaultdict(list)
        for event in self.events_by_time:
            self.events_by_shipment[event.shipment_id].append(event)

    def collect_facts(self):
        for write_index, write in enumerate(self.history.writes):
            exchange = write.exchange
            if not write.is_valid:
                continue
            for event in write.events:
                facts = self.facts[event]
                facts.send_time = min(facts.send_time, exchange.start_time)
                facts.write_indexes.add(write_index)
            for event in write.list_acknowledged_events():
                facts = self.facts[event]
                facts.acknowledgement_time = min(facts.acknowledgement_time, exchange.end_time)
                facts.least_token = min(facts.least_token, exchange.body.get("token") or MAX_TOKEN)
        for read in self.reads:
            for event in read.events:
                if facts := self.facts.get(event):
                    facts.observation_time = min(facts.observation_time, read.end_time)

    def report_violation(self, rule, message):
        self.violations.append(Violation(rule, message))

    def check_all(self):
        for write_index, write in enumerate(self.history.writes):
            self.check_write(write)
            if self.history.has_exact_counts and write.is_valid:
                self.check_inserted_count(write_index, write)
        for read in self.reads:
            self.check_read(read)
        self.check_quorum_outages()
        self.check_service_intervals()
        self.check_quarantine()
        self.check_final_state()
        return self.violations

    def check_failure(self, exchange):
        """Check a response to a valid request that is not a 200."""
        if exchange.status_code in (None, 200):
            return
        if exchange.status_code not in RETRYABLE_STATUS_CODES:
            self.report_violation("non_retryable_error", describe_exchange(exchange))
        elif not is_retryable_error_well_formed(exchange):
            self.report_violation("malformed_response", describe_exchange(exchange))

    def check_write(self, write):
        exchange, body = write.exchange, write.exchange.body
        if not write.is_valid and exchange.status_code == 400:
            return
        self.check_failure(exchange)
        acknowledged_events = write.list_acknowledged_events()
        if not write.is_valid and acknowledged_events:
            self.report_violation("invalid_batch_accepted", describe_exchange(exchange))
            return
        if "unsaved" in body:
            indexes = sorted(set(body["unsaved"]) & set(range(len(write.events))))
            if exchange.status_code != 503 or not indexes or sorted(body["unsaved"]) != indexes:
                self.report_violation("malformed_response", describe_exchange(exchange))
        if not acknowledged_events:
            return
        if not body.get("token"):
            self.report_violation("malformed_response", describe_exchange(exchange))
        # A failover may count a new event as a duplicate, but never a stored event as new.
        new_event_count = sum(
            self.facts[event].acknowledgement_time >= exchange.start_time
            for event in set(acknowledged_events)
        )
        inserted, duplicates = body.get("inserted", 0), body.get("duplicates", 0)
        if (
            inserted + duplicates != len(acknowledged_events)
            or inserted > new_event_count
            or body.get("uncertain_duplicates", 0) > duplicates
        ):
            self.report_violation(
                "wrong_write_counts",
                f"{len(acknowledged_events)} events were acknowledged, at most {new_event_count} "
                f"of them new: {describe_exchange(exchange)}",
            )

    def check_inserted_count(self, write_index, write):
        """An event that no other request can have saved is not a duplicate."""
        exchange = write.exchange
        new_event_count = sum(
            all(
                self.history.writes[index].exchange.start_time > exchange.end_time
                for index in self.facts[event].write_indexes - {write_index}
            )
            for event in set(write.list_acknowledged_events())
        )
        if exchange.body.get("inserted", 0) < new_event_count:
            message = f"at least {new_event_count} events were new: {describe_exchange(exchange)}"
            self.report_violation("new_event_counted_as_duplicate", message)

    def find_requirement(self, read, event):
        """Return the rule that requires read to see event, or None."""
        facts = self.facts[event]
        # A retry that is acknowledged later may get a lesser token: that of its first attempt.
        is_acknowledged = facts.acknowledgement_time < read.start_time
        if is_acknowledged and read.token is not None and facts.least_token <= read.token:
            return "token_not_honored"
        if read.consistency == "strong":
            if is_acknowledged:
                return "stale_strong_read"
            if facts.observation_time < read.start_time:
                return "committed_event_not_read"
        elif read.consistency == "bounded":
            if facts.acknowledgement_time < read.start_time - BOUNDED_STALENESS_SECONDS:
                return "stale_bounded_read"
        return None

    def list_events_in_scope(self, read):
        """Return the sent events that match the shipments and the time range of read."""
        if read.kind in ("timeline", "scan", "latest"):
            return [
                event
                for shipment_id in read.shipment_ids
                for event in self.events_by_shipment.get(shipment_id, [])
                if read.covers_time(event.event_time)
            ]
        start_index, end_index = (
            bisect.bisect_left(self.events_by_time, bound, key=lambda event: event.event_time)
            for bound in (read.from_time or "", read.to_time or "~")
        )
        return self.events_by_time[start_index:end_index]

    def check_read(self, read):
        for exchange in read.exchanges:
            self.check_failure(exchange)
        self.check_returned_events(read)
        if read.kind in ("timeline", "scan"):
            self.check_timeline(read)
        elif read.kind == "export":
            self.check_export(read)
        elif read.is_complete and read.kind == "latest":
            self.check_latest(read)
        elif read.is_complete:
            self.check_count(read)

    def check_returned_events(self, read):
        for event, count in collections.Counter(read.events).items():
            facts = self.facts.get(event)
            is_other_shipment = read.shipment_ids and event.shipment_id not in read.shipment_ids
            if count > 1:
                rule = "duplicate_event"
            elif facts is None or facts.send_time > read.end_time:
                rule = "invented_event"  # This includes an event with an altered field.
            elif is_other_shipment or not read.covers_time(event.event_time):
                rule = "event_out_of_scope"
            elif event not in self.final_events and facts.acknowledgement_time == math.inf:
                rule = "uncommitted_event_read"
            else:
                continue
            self.report_violation(rule, f"{describe_read(read)} returned {count} of {event.text}")

    def check_absent_events(self, read, absent_events):
        """Report the first of absent_events that read had to see."""
        for event in absent_events:
            if rule := self.find_requirement(read, event):
                message = f"{describe_read(read)} lacks {event.text} with {self.facts[event]}"
                self.report_violation(rule, message)
                return

    def check_tie_order(self, read, first_event, second_event):
        has_hash_order = read.kind == "export" and read.exchanges[0].cursor_format != "e2"
        pairs = self.export_tie_orders if has_hash_order else self.tie_orders
        pairs.add((first_event, second_event))
        if first_event != second_event and (second_event, first_event) in pairs:
            message = f"{describe_read(read)} swapped {first_event.text} and {second_event.text}"
            self.report_violation("unstable_tie_order", message)

    def check_ascending_order(self, read, events):
        for first_event, second_event in itertools.pairwise(events):
            if first_event.event_time > second_event.event_time:
                message = f"{describe_read(read)} misplaced {second_event.text}"
                self.report_violation("wrong_order", message)
            elif first_event.event_time == second_event.event_time:
                self.check_tie_order(read, first_event, second_event)

    def check_timeline(self, read):
        if not read.page_sizes:
            return
        ascending_events = read.events if read.order == "asc" else read.events[::-1]
        if read.kind == "timeline":
            self.check_ascending_order(read, ascending_events)
        if max(read.page_sizes) > read.limit:
            message = f"{describe_read(read)} with limit={read.limit} had pages {read.page_sizes}"
            self.report_violation("limit_exceeded", message)
        returned_events = set(read.events)
        absent_events = [
            event for event in self.list_events_in_scope(read) if event not in returned_events
        ]
        if not read.is_complete:
            absent_events = [event for event in absent_events if is_before_cursor(read, event)]
        self.check_absent_events(read, absent_events)
        if read.kind == "timeline" and len(read.page_sizes) == 1:
            self.check_single_version(read, absent_events)
        start_times = []  # For each event, the time of the last event before its page.
        for page_index, page_size in enumerate(read.page_sizes):
            start_time = read.events[len(start_times) - 1].event_time if start_times else None
            start_times += [start_time] * page_size
            if read.kind == "scan" and page_index > 0 and read.consistency != "stale":
                self.check_continued_scan(
                    read, read.exchanges[page_index], start_time, absent_events
                )
        self.check_implied_events(read, start_times, absent_events)

    def check_continued_scan(self, read, exchange, start_time, absent_events):
        """A later page has each event after its cursor that was acknowledged before its request."""
        for event in absent_events:
            is_acknowledged = self.facts[event].acknowledgement_time < exchange.start_time
            if is_acknowledged and is_after_time(read, event, start_time):
                self.report_violation(
                    "stale_scan_page", f"{describe_read(read)} lacks {event.text}"
                )
                return

    def is_implied_by(self, event, returned_event):
        """Return whether each version with returned_event has event, of the same shipment."""
        facts, returned_facts = self.facts[event], self.facts.get(returned_event)
        return returned_facts is not None and (
            facts.acknowledgement_time < returned_facts.send_time
            or facts.write_indexes >= returned_facts.write_indexes
        )

    def check_implied_events(self, read, start_times, absent_events):
        """The page of an event, and every later one, reflects a version that has that event."""
        absent_by_shipment = collections.defaultdict(list)
        for event in absent_events:
            # check_absent_events reports those that the read had to see in any case.
            is_sent = self.facts[event].send_time <= read.end_time
            if is_sent and not self.find_requirement(read, event):
                absent_by_shipment[event.shipment_id].append(event)
        for returned_event, start_time in zip(read.events, start_times, strict=True):
            for event in absent_by_shipment.get(returned_event.shipment_id, []):
                if is_after_time(read, event, start_time) and self.is_implied_by(
                    event, returned_event
                ):
                    message = f"{describe_read(read)} has {returned_event.text}, not {event.text}"
                    self.report_violation("partial_version_read", message)
                    return

    def check_single_version(self, read, absent_events):
        """A page reflects one version, which has all that was acknowledged before it was made."""
        send_times = [self.facts[event].send_time for event in read.events if event in self.facts]
        last_send_time = max(send_times, default=-math.inf)
        for event in absent_events:
            if self.facts[event].acknowledgement_time < last_send_time:
                message = f"{describe_read(read)} lacks {event.text}, but has a later write"
                self.report_violation("partial_version_read", message)
                return

    def check_export(self, read):
        shipment_ids = set()
        for shipment_id, events in itertools.groupby(read.events, lambda event: event.shipment_id):
            if shipment_id in shipment_ids:
                self.report_violation("wrong_order", f"{describe_read(read)} split {shipment_id}")
            shipment_ids.add(shipment_id)
            self.check_ascending_order(read, events)
        if read is self.history.final_read:
            return  # check_final_state reports what it lacks.
        if not read.is_complete and read.events:
            shipment_ids.remove(read.events[-1].shipment_id)
        returned_events = set(read.events)
        absent_events = [
            event
            for event in self.list_events_in_scope(read)
            if event not in returned_events
            and (read.is_complete or event.shipment_id in shipment_ids)
        ]
        self.check_absent_events(read, absent_events)
        # A page of an export may start after any event.
        start_times = [event.event_time for event in read.events]
        self.check_implied_events(read, start_times, absent_events)

    def check_latest(self, read):
        latest_events = {event.shipment_id: event for event in read.events}
        absent_events = []
        for event in self.list_events_in_scope(read):
            latest_event = latest_events.get(event.shipment_id)
            if latest_event is None or event.event_time > latest_event.event_time:
                absent_events.append(event)
            elif event.event_time == latest_event.event_time and self.find_requirement(read, event):
                self.check_tie_order(read, event, latest_event)
        self.check_absent_events(read, absent_events)

    def check_count(self, read):
        events = self.list_events_in_scope(read)
        min_count = sum(self.find_requirement(read, event) is not None for event in events)
        max_count = sum(
            self.facts[event].send_time <= read.end_time and event in self.final_events
            for event in events
        )
        if not min_count <= read.count <= max(min_count, max_count):
            message = f"{describe_read(read)} is {read.count}, expected {min_count} to {max_count}"
            self.report_violation("wrong_count", message)

    def check_quorum_outages(self):
        for outage, write in itertools.product(self.history.quorum_outages, self.history.writes):
            exchange = write.exchange
            if outage.start_time < exchange.start_time and exchange.end_time < outage.end_time:
                for event in write.list_acknowledged_events():
                    if event.shipment_id in outage.shipment_ids:
                        message = f"{event.text} in {describe_exchange(exchange)}"
                        self.report_violation("acknowledged_without_quorum", message)
                        break

    def check_service_intervals(self):
        for interval in self.history.service_intervals:
            exchanges = [
                write.exchange
                for write in self.history.writes
                if (write.exchange.node_name, write.events) == (interval.node_name, interval.events)
                and interval.start_time <= write.exchange.start_time <= interval.end_time
            ]
            if all(exchange.status_code != 200 for exchange in exchanges):
                responses = list(map(describe_exchange, exchanges[-1:]))
                message = f"{interval.node_name} saved none of {len(exchanges)} writes: {responses}"
                self.report_violation("refused_with_quorum", message)

    def check_quarantine(self):
        previous_digests = {}
        for snapshot in self.history.quarantine_snapshots:
            expected = {} if snapshot.is_baseline else previous_digests.get(snapshot.node_name, {})
            for file_name, digest in expected.items():
                if snapshot.digests.get(file_name) != digest:
                    message = f"{file_name} on {snapshot.node_name}, by {snapshot.time:.3f}"
                    self.report_violation("quarantine_entry_lost", message)
            previous_digests[snapshot.node_name] = snapshot.digests

    def check_final_state(self):
        for event, facts in self.facts.items():
            if facts.acknowledgement_time < math.inf and event not in self.final_events:
                self.report_violation("lost_event", f"{event.text} with {facts}")
        first_copies = {}
        for replica in self.history.replica_snapshots:
            for part_id, digest in replica.digests.items():
                first = first_copies.setdefault((replica.shard_index, part_id), replica)
                if first.digests[part_id] != digest:
                    message = f"part {part_id} differs on {first.node_name} and {replica.node_name}"
                    self.report_violation("replica_mismatch", message)
        row_count = self.history.manifest_row_count
        if row_count is not None and row_count != len(self.final_events):
            message = f"manifests list {row_count} rows, the export has {len(self.final_events)}"
            self.report_violation("replica_mismatch", message)


def is_after_time(read, event, start_time):
    """Return whether event follows start_time in the order of read. None precedes every event."""
    if start_time is None:
        return True
    if read.order == "asc" or read.kind == "export":
        return event.event_time > start_time
    return event.event_time < start_time


def is_before_cursor(read, event):
    """Return whether the pages that an interrupted timeline received had to pass event."""
    if not read.events:
        return False
    last_time = read.events[-1].event_time
    return event.event_time < last_time if read.order == "asc" else event.event_time > last_time


def find_violations(history):
    return HistoryChecker(history).check_all()


def summarize_violations(violations, examples_per_rule=3):
    messages_by_rule = collections.defaultdict(list)
    for rule, message in violations:
        messages_by_rule[rule].append(message)
    return "\n".join(
        f"{rule}: {len(messages)} violations\n  " + "\n  ".join(messages[:examples_per_rule])
        for rule, messages in messages_by_rule.items()
    )
