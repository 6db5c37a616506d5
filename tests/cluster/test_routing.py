"""GET /v1/routing, and the lookups that follow it."""

from harness.events import make_event
from harness.waiting import wait_until
from harness.workload import hash_shipment_id


def get_ranges(api):
    routing = api.get_response("/v1/routing").parse_json()
    assert routing["hash"] == "xxh3_64"
    return routing["ranges"]


def test_map_lists_the_replicas_of_each_shard(shared_cluster, api):
    status = shared_cluster.run_json_command("status")
    urls = {node["name"]: node["http_url"] for node in status["nodes"]}
    assert get_ranges(api) == [
        {**shard["hash_range"], "lookup_urls": [urls[row["node"]] for row in shard["replicas"]]}
        for shard in status["shards"]
    ]


def test_routed_bench_sends_a_shards_lookups_only_to_its_replicas(shared_cluster):
    def count_lookups(name):
        lines = shared_cluster.get_api(name).get_response("/metrics").body.decode().splitlines()
        prefix = 'waybill_http_request_duration_seconds_count{endpoint="timeline"'
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    names = list(shared_cluster.list_processes("node"))
    earlier_counts = {name: count_lookups(name) for name in names}
    shard = shared_cluster.run_json_command("status")["shards"][0]
    flags = "--duration=1", "--events-per-second=2000", "--lookups-per-second=200", "--routed"
    result = shared_cluster.run_json_command("bench", *flags, "--shard", shard["id"])
    assert result["successful"]
    counts = {name: count_lookups(name) - earlier_counts[name] for name in names}
    replica_counts = [counts.pop(row["node"]) for row in shard["replicas"]]
    assert min(replica_counts) > 0
    # After a failed attempt, the bench avoids that node for a while.
    assert sum(counts.values()) == 0 or result["lookups"]["retries"] > 0


def test_map_omits_an_unreachable_replica_and_a_stale_map_still_works(cluster):
    first_range = get_ranges(cluster.get_api())[0]
    ids = [f"S{index}" for index in range(60)]
    ids = [id for id in ids if hash_shipment_id(id) <= int(first_range["last"], 16)]
    stopped_name, running_name, _ = cluster.list_replica_nodes(0)
    api = cluster.get_api(running_name)
    token = api.save_events([make_event(id) for id in ids])["token"]
    stopped_url = cluster.get_api(stopped_name).url
    cluster.kill_processes(stopped_name)
    expected_urls = [url for url in first_range["lookup_urls"] if url != stopped_url]
    wait_until(lambda: get_ranges(api)[0]["lookup_urls"] == expected_urls, "a map without the node")
    other_api = cluster.get_api(cluster.list_replica_nodes(1)[0])
    for id in ids:
        assert len(other_api.get_timeline(id, token=token)["events"]) == 1
