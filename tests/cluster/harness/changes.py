"""A consumer of the change feed."""

from harness.events import make_batch, sort_events
from harness.waiting import wait_until


class Consumer:
    """Applies the changes that it reads to a copy of the cluster's events."""

    def __init__(self, api, start="oldest", **parameters):
        self.api = api
        self.parameters = parameters
        self.position = {"start": start}
        self.changes = []
        self.changes_by_digest = {}  # Of the events that remain.

    def request_page(self, **parameters):
        return self.api.get_response("/v1/changes", **self.position, **self.parameters | parameters)

    def read_page(self, **parameters):
        page = self.request_page(**parameters).parse_json()
        self.position = {"cursor": page["next_cursor"]}
        for change in page["changes"]:
            self.apply_change(change)
        return page["changes"]

    def read_all(self, **parameters):
        """Return the new changes, up to the first empty page."""
        old_count = len(self.changes)
        while self.read_page(wait_ms=0, **parameters):
            pass
        return self.changes[old_count:]

    def apply_change(self, change):
        self.changes.append(change)
        if change["type"] == "event":
            assert change["event_digest"] not in self.changes_by_digest, change
            self.changes_by_digest[change["event_digest"]] = dict(change)
        elif change["type"] == "retract":
            self.changes_by_digest.pop(change["event_digest"], None)
        elif change["type"] == "reorder":
            kept = self.changes_by_digest.get(change["event_digest"], dict(change))
            kept["order"] = min(kept["order"], change["order"])
        else:
            self.changes_by_digest = {
                digest: kept
                for digest, kept in self.changes_by_digest.items()
                if kept["event"]["shipment_id"] != change["shipment_id"]
                or not change.get("from", "") <= kept["event"]["event_time"] < change["to"]
            }

    def list_events(self):
        """Return the remaining events by shipment, and then in the timeline's order."""

        def get_key(change):
            return change["event"]["shipment_id"], change["event"]["event_time"], change["order"]

        return [change["event"] for change in sorted(self.changes_by_digest.values(), key=get_key)]

    def assert_equal_to_export(self):
        self.read_all()
        exported_events = self.api.export_events()
        assert sort_events(self.list_events()) == sort_events(exported_events)
        assert self.list_events() == sorted(exported_events, key=lambda event: event["shipment_id"])


def list_events(changes):
    return [change["event"] for change in changes]


def save_and_merge_events(cluster, events):
    """Save events, and then others until a merge has taken them, as it takes no lone part."""

    def list_insert_parts():
        indexes = range(len(cluster.get_status()["shards"]))
        parts = [part for index in indexes for part in cluster.list_parts(index)]
        return {part["id"] for part in parts if not part["level"]}

    def has_merged():
        cluster.get_api().save_events(make_batch(20))
        return part_ids.isdisjoint(list_insert_parts())

    cluster.get_api().save_events(events)
    part_ids = list_insert_parts()
    wait_until(has_merged, "insert merges")
