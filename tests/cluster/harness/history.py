"""A record of what clients sent and received. Times are values of time.monotonic()."""

import dataclasses
import json
from typing import NamedTuple


class Event(NamedTuple):
    """An event by value. Two events are equal only if every field is."""

    shipment_id: str
    event_time: str  # As the API renders it, so that string order is time order.
    text: str

    @classmethod
    def from_fields(cls, fields):
        text = json.dumps(fields, sort_keys=True)
        return cls(str(fields.get("shipment_id")), str(fields.get("event_time")), text)


@dataclasses.dataclass
class Exchange:
    """One HTTP request and its response. status_code is None if no complete response arrived."""

    node_name: str
    start_time: float
    end_time: float
    status_code: int | None = None
    body: dict = dataclasses.field(default_factory=dict)  # Without the events of a read.
    retry_after: str | None = None
    transport_error: str | None = None
    cursor_format: str | None = None  # Of an export.


@dataclasses.dataclass
class Write:
    """One attempt to save a batch. With is_valid=False, it also held an invalid event."""

    events: list[Event]
    exchange: Exchange
    is_valid: bool = True

    def list_acknowledged_events(self):
        """Return the events of a 200, or those that a 503 left out of `unsaved`."""
        if self.exchange.status_code == 200:
            return self.events
        unsaved = self.exchange.body.get("unsaved")
        if self.exchange.status_code != 503 or not isinstance(unsaved, list):
            return []
        unsaved_indexes = set(unsaved)
        return [event for index, event in enumerate(self.events) if index not in unsaved_indexes]


@dataclasses.dataclass
class Read:
    """One logical read. A timeline or a scan has an exchange for each page."""

    kind: str  # "timeline", "scan", "latest", "count" or "export".
    consistency: str = "bounded"
    token: str | None = None
    shipment_ids: list[str] = dataclasses.field(default_factory=list)
    from_time: str | None = None
    to_time: str | None = None
    order: str = "asc"
    limit: int = 1000
    exchanges: list[Exchange] = dataclasses.field(default_factory=list)
    events: list[Event] = dataclasses.field(default_factory=list)  # In response order.
    page_sizes: list[int] = dataclasses.field(default_factory=list)
    count: int | None = None
    is_complete: bool = False  # Otherwise events is the prefix that arrived before a failure.

    @property
    def start_time(self):
        return self.exchanges[0].start_time

    @property
    def end_time(self):
        return self.exchanges[-1].end_time

    def covers_time(self, event_time):
        return (self.from_time is None or self.from_time <= event_time) and (
            self.to_time is None or event_time < self.to_time
        )


@dataclasses.dataclass
class Erasure:
    """One attempt to erase a time range of a shipment, or to retract one of its events."""

    shipment_id: str
    from_time: str = ""
    to_time: str = ""
    retracted_event: Event | None = None
    exchange: Exchange | None = None

    def covers_event(self, event):
        return event.shipment_id == self.shipment_id and (
            event == self.retracted_event or self.from_time <= event.event_time < self.to_time
        )


@dataclasses.dataclass
class FeedPage:
    """A page of the change feed that its consumer has applied."""

    exchange: Exchange
    changes: list[dict]


@dataclasses.dataclass
class QuorumOutage:
    """An interval in which the shards of shipment_ids could not commit."""

    shipment_ids: set[str]
    start_time: float
    end_time: float


@dataclasses.dataclass
class ServiceInterval:
    """An interval in which node_name was healthy, and reached a quorum of every shard."""

    node_name: str
    events: list[Event]  # A batch with an event of each shard, which was sent to it repeatedly.
    start_time: float
    end_time: float


@dataclasses.dataclass
class QuarantineSnapshot:
    """The content digest of each quarantine entry of a node, by file name."""

    node_name: str
    time: float
    digests: dict[str, str]
    is_baseline: bool = False  # The test purged entries or replaced the node's disk before it.


@dataclasses.dataclass
class ReplicaSnapshot:
    """The content digest of each part file of a replica that lacks no part, by part id."""

    shard_index: int
    node_name: str
    digests: dict[str, str]


@dataclasses.dataclass
class History:
    writes: list[Write] = dataclasses.field(default_factory=list)
    reads: list[Read] = dataclasses.field(default_factory=list)
    erasures: list[Erasure] = dataclasses.field(default_factory=list)
    feed_pages: list[FeedPage] = dataclasses.field(default_factory=list)
    # The cutoff of the retention, which the feed does not announce, and when it was requested.
    cutoff: str = ""
    cutoff_request_time: float = 0
    quorum_outages: list[QuorumOutage] = dataclasses.field(default_factory=list)
    service_intervals: list[ServiceInterval] = dataclasses.field(default_factory=list)
    quarantine_snapshots: list[QuarantineSnapshot] = dataclasses.field(default_factory=list)
    notes: list[tuple[float, str]] = dataclasses.field(default_factory=list)
    # No replica restarts, splits or merges, which would lose its record of who inserted an event.
    has_exact_counts: bool = False
    # The state at the end.
    replica_snapshots: list[ReplicaSnapshot] = dataclasses.field(default_factory=list)
    manifest_row_count: int | None = None  # None if the cluster also holds unrecorded events.
    final_read: Read | None = None  # A strong export that starts after every other request.

    def save_to_file(self, path):
        """Write one JSON object for each record."""
        with path.open("w") as file:
            for field in dataclasses.fields(self):
                value = getattr(self, field.name)
                for record in value if isinstance(value, list) else [value]:
                    print(json.dumps({field.name: record}, default=encode_record), file=file)


def encode_record(record):
    return sorted(record) if isinstance(record, set) else vars(record)
