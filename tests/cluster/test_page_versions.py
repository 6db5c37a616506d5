"""A page comes from one version of each shard, and no later page from an older one."""

import concurrent.futures
import itertools

import pytest

from harness.checker import find_violations, summarize_violations
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.events import make_event, make_shipment_id, make_timeline
from harness.history import History, Read
from harness.recording_client import RecordingClient
from harness.releases import get_previous_binary
from harness.upgrades import replace_binary, restart_processes
from harness.waiting import TIMEOUT_SECONDS, wait_until

TRIAL_COUNT = 20


class Recorder:
    """Sends requests to the nodes in turn, and checks their history."""

    def __init__(self, cluster):
        urls = {name: node["http_url"] for name, node in cluster.list_processes("node").items()}
        self.history = History()
        self.client = RecordingClient(self.history, urls)
        self.node_names = itertools.cycle(urls)

    def save_events(self, events):
        events = list(map(self.client.intern_event, events))

        def send_attempt():
            write = self.client.post_events(next(self.node_names), events)
            return write.exchange.status_code == 200

        wait_until(send_attempt, "a saved batch")

    def run_read(self, read, choose_node=None):
        choose_node = choose_node or (lambda: next(self.node_names))
        return self.client.run_read(read, choose_node, TIMEOUT_SECONDS)

    def check_history(self):
        def export_events():
            read = self.run_read(Read("export", "strong"))
            self.history.reads.pop()
            return read.is_complete and read

        final_read = wait_until(export_events, "a complete export")
        shipment_ids = {write.events[0].shipment_id for write in self.history.writes}
        final_read.events = [
            event for event in final_read.events if event.shipment_id in shipment_ids
        ]
        self.history.final_read = final_read
        assert any(read.is_complete for read in self.history.reads)
        violations = find_violations(self.history)
        assert not violations, summarize_violations(violations)


@pytest.fixture(scope="module", params=["finalized", "before finalize"])
def paged_cluster(request, tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("pages") / "cluster") as cluster:
        if request.param == "finalized":
            cluster.bring_up("--shards", 2)
        else:
            cluster.bring_up("--shards", 2, "--binary", get_previous_binary())
            replace_binary(cluster)
        yield cluster


@pytest.mark.parametrize("kind", ["timeline", "scan"])
def test_later_pages_see_the_rest_of_a_batch(paged_cluster, kind):
    recorder = Recorder(paged_cluster)
    for consistency in ["bounded", "stale"] * TRIAL_COUNT:
        events = make_timeline(12)
        recorder.save_events(events)
        recorder.run_read(Read(kind, consistency, shipment_ids=[events[0]["shipment_id"]], limit=2))
    recorder.check_history()


def test_scan_sees_the_events_that_are_saved_between_its_pages(paged_cluster):
    recorder = Recorder(paged_cluster)
    timelines = [make_timeline(4) for _ in range(TRIAL_COUNT)]
    for events in timelines:
        recorder.save_events(events[:3])
    for events in timelines:
        # The token makes the first page see the first batch.
        token = max(write.exchange.body.get("token", "") for write in recorder.history.writes)
        read = Read("scan", token=token, shipment_ids=[events[0]["shipment_id"]], limit=2)

        def choose_node(read=read, events=events):
            if len(read.exchanges) == 1:
                recorder.save_events(events[3:])
            return next(recorder.node_names)

        recorder.run_read(read, choose_node)
    recorder.check_history()


def test_scan_page_has_whole_commits(paged_cluster):
    """One shard exceeds its share of the page, while each commit adds a first and a last event."""
    recorder = Recorder(paged_cluster)
    shipment_id = make_shipment_id()
    recorder.save_events([make_event(shipment_id, index) for index in range(1500)])
    # The absent shipments make the scan ask both shards.
    shipment_ids = [shipment_id, *(make_shipment_id() for _ in range(30))]

    def write_pairs():
        for index in range(1, 250):
            recorder.save_events([make_event(shipment_id, time) for time in (-index, 2000 + index)])

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_pairs)
        for _ in range(TRIAL_COUNT):
            recorder.run_read(Read("scan", "strong", shipment_ids=shipment_ids, limit=2000))
        future.result()
    recorder.check_history()


def test_pages_continue_without_a_coordinator(paged_cluster):
    api = paged_cluster.get_api()
    events = make_timeline(5)
    shipment_id = events[0]["shipment_id"]
    token = api.save_events(events)["token"]
    query = {"where": {"shipment_id": shipment_id}, "token": token}
    timeline_cursor = api.get_timeline(shipment_id, limit=2)["next_cursor"]
    scan_cursor = api.run_query("/v1/query", query, limit=2).parse_json()["next_cursor"]
    with paged_cluster.pause_processes(*paged_cluster.list_processes("coordinator")):
        for consistency in "bounded", "stale":
            page = api.get_timeline(shipment_id, consistency, cursor=timeline_cursor)
            assert page["events"] == events[2:]
            response = api.run_query(
                "/v1/query", query, consistency=consistency, cursor=scan_cursor
            )
            assert response.parse_json()["events"] == events[2:]
    paged_cluster.wait_until_healthy()


def test_pages_continue_on_older_replicas_without_a_coordinator(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1", "--binary", get_previous_binary())
    restart_processes(new_cluster, BINARY_PATH, "node-3")
    api = new_cluster.get_api("node-3")
    events = make_timeline(5)
    shipment_id = events[0]["shipment_id"]
    api.save_events(events)
    cursor = api.get_timeline(shipment_id, limit=2)["next_cursor"]
    new_cluster.kill_processes(*new_cluster.list_processes("coordinator"))
    assert api.get_timeline(shipment_id, "bounded", cursor=cursor)["events"] == events[2:]


def test_stale_pages_continue_on_the_last_running_node(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    events = make_timeline(5)
    shipment_id = events[0]["shipment_id"]
    api.save_events(events)
    # Enough for several export pages.
    api.save_events([make_event(shipment_id, 10 + index, text="x" * 500_000) for index in range(6)])
    assert len(api.export_events()) == 11
    cluster.kill_processes(*cluster.list_processes("coordinator"), "node-1", "node-2")

    cursor = api.get_timeline(shipment_id, "stale", limit=2)["next_cursor"]
    assert api.get_timeline(shipment_id, "stale", limit=3, cursor=cursor)["events"] == events[2:]
    query = {"where": {"shipment_id": shipment_id}, "consistency": "stale"}
    cursor = api.run_query("/v1/query", query, limit=2).parse_json()["next_cursor"]
    page = api.run_query("/v1/query", query, limit=3, cursor=cursor).parse_json()
    assert page["events"] == events[2:]
    assert api.get_response("/v1/export", consistency="stale").body.count(b"\n") == 11
