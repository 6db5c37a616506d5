"""Queries give SQLite's results, also during merges, a failover, a split and a shard merge."""

import concurrent.futures
import random

from harness.load import run_load
from harness.operations import list_shard_ids, run_operation
from harness.query_model import (
    END_TIME,
    QueryModel,
    draw_aggregate_query,
    draw_events,
    draw_filter,
    format_zoned_time,
)

INITIAL_BATCH_COUNT = 8
MIN_ROUNDS_PER_STEP = 15


class PagedScan:
    def __init__(self, query):
        self.query = query
        self.events = []
        self.cursor = None
        self.is_finished = False

    def read_page(self, api, limit, token):
        query = self.query | {"cursor": self.cursor, "limit": limit}
        page = api.run_query("/v1/query", query, token=token).parse_json()
        self.events += page["events"]
        self.cursor = page.get("next_cursor")
        self.is_finished = self.cursor is None
        assert len(page["events"]) == limit or self.is_finished
        assert page["events"] or not self.events, "a cursor led to an empty page"


class QueryChecker:
    def __init__(self, apis, rng):
        self.apis = apis
        self.rng = rng
        self.model = QueryModel()
        self.batch_count = 0
        self.token = None

    def save_batch(self, event_count):
        events = draw_events(self.rng, self.batch_count, event_count)
        self.batch_count += 1
        self.token = self.rng.choice(self.apis).save_events(events)["token"]
        self.model.add_events(events)

    def read_page(self, scan, max_limit):
        scan.read_page(self.rng.choice(self.apis), self.rng.randint(1, max_limit), self.token)

    def finish_scan(self, scan):
        while not scan.is_finished:
            self.read_page(scan, self.rng.choice([10, 3000]))
        self.model.check_events(scan.query, scan.events)

    def run_round(self, long_scans):
        self.save_batch(50)
        for _ in range(3):
            query = draw_aggregate_query(self.rng)
            response = self.rng.choice(self.apis).run_query("/v1/query", query, token=self.token)
            self.model.check_rows(query, response.parse_json()["rows"])
        order = self.rng.choice(["asc", "desc"])
        self.finish_scan(PagedScan(draw_filter(self.rng) | {"order": order}))
        for scan in long_scans:
            self.read_page(scan, 10)


def test_queries_equal_sqlite(cluster, tmp_path):
    first_id, second_id = list_shard_ids(cluster)
    # The failed nodes are replicas of the first shard, and receive no HTTP request.
    apis = [cluster.get_api(name) for name in cluster.list_replica_nodes(1)]
    first_node, second_node, third_node = cluster.list_replica_nodes(0)
    checker = QueryChecker(apis, random.Random(1))
    for _ in range(INITIAL_BATCH_COUNT):
        checker.save_batch(2000)
    initial_events = {
        "to": format_zoned_time(END_TIME),
        "where": {"batch": {"lt": INITIAL_BATCH_COUNT}},
    }
    long_scans = [PagedScan(initial_events | {"order": order}) for order in ("asc", "desc")]

    def restart_node(name):
        cluster.start_processes(name)
        cluster.wait_until_healthy()

    def pause_node(name):
        with cluster.pause_processes(name):
            load.wait_for_acknowledgements()

    def merge_shards():
        run_operation(cluster, "shard", "merge", list_shard_ids(cluster)[1], second_id)

    steps = [
        lambda: cluster.kill_processes(second_node),
        lambda: restart_node(second_node),
        lambda: pause_node(third_node),
        lambda: run_operation(cluster, "shard", "split", first_id),
        lambda: cluster.kill_processes(first_node),
        lambda: restart_node(first_node),
        merge_shards,
    ]
    # The load keeps the merges running, and they rewrite the checked events along with its own.
    with (
        run_load([api.url for api in apis], tmp_path) as load,
        concurrent.futures.ThreadPoolExecutor(1) as executor,
    ):
        for step in steps:
            future = executor.submit(step)
            round_count = 0
            while not future.done() or round_count < MIN_ROUNDS_PER_STEP:
                checker.run_round(long_scans)
                round_count += 1
            future.result()

    for scan in long_scans:
        assert not scan.is_finished, "the cursor must span every step"
        checker.finish_scan(scan)
    assert long_scans[0].events == long_scans[1].events[::-1]
