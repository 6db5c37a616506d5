"""With every node on the current release, cluster version 3 answers as version 4 does."""

import subprocess

import pytest

from harness.api import decode_ndjson
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.events import make_event
from harness.operations import run_operation, set_settings, wait_for_operation
from harness.releases import get_previous_binary
from harness.upgrades import replace_binary, restart_processes, start_previous_release
from test_export_order import save_ties
from test_restore_counts import EVENTS, restart_nodes, start_slow_restore

TIMELINE_ORDER_HEADERS = {"Waybill-Cursor-Format": "e2"}
# As bytes, the second is outside the range.
TIMES = ["2026-03-01T12:00:00Z", "2026-03-01T09:00:00-05:00", "2026-03-01T13:00:00Z"]
RANGE_QUERY = {"where": {"eta": {"gte": "2026-03-01T11:00:00Z"}}, "consistency": "strong"}


@pytest.fixture
def cluster(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    return new_cluster


def save_times(api):
    docks = ["08", "10", "9"]
    api.save_events([make_event("A", i, eta=TIMES[i], dock=docks[i]) for i in range(len(TIMES))])


def test_unfinalized_reads_have_the_orders_of_version_4(cluster):
    api = cluster.get_api()
    save_times(api)
    assert api.count_events(where=RANGE_QUERY["where"]) == len(TIMES)
    assert api.count_events(where={"dock": {"lt": 9}}) == 1
    query = {"aggregates": ["max:eta", "min:dock"], "consistency": "strong"}
    [group] = api.run_query("/v1/query", query).parse_json()["rows"]
    assert group == {"max:eta": TIMES[1], "min:dock": "08"}

    events, time_range = save_ties(api, 0, 30)
    flags = f"--from={time_range['from']}", f"--to={time_range['to']}", "--consistency=strong"
    assert decode_ndjson(cluster.run_command("export", *flags).stdout) == events
    response = api.send_request("GET", "/v1/export", None, TIMELINE_ORDER_HEADERS, **time_range)
    assert response.headers["Waybill-Cursor-Format"] == "e2"
    assert decode_ndjson(response.body.decode()) == events
    # Such a client may compute a cursor that release 3 would take for one of its own order.
    assert api.get_response("/v1/export").headers["Waybill-Cursor-Format"] == "e1"


def test_replica_of_the_previous_release_continues_no_read_in_another_order(cluster):
    api = cluster.get_api("node-0")
    save_times(api)
    query = RANGE_QUERY | {"limit": 1}
    query["cursor"] = api.run_query("/v1/query", query).parse_json()["next_cursor"]
    restart_processes(cluster, get_previous_binary(), "node-1", "node-2")
    # The query's affinity selects one of the replicas that are not the writer.
    for limit in 1, 2:
        page = api.run_query("/v1/query", query | {"limit": limit}).parse_json()
        assert [event["eta"] for event in page["events"]] == TIMES[1 : 1 + limit]
    response = api.send_request("GET", "/v1/export", None, TIMELINE_ORDER_HEADERS)
    assert response.headers["Waybill-Cursor-Format"] == "e1"


def test_export_resumes_within_ties_on_a_node_that_is_rolled_back(cluster):
    api = cluster.get_api("node-0")
    # They exceed the buffers of the socket and the pipe.
    events = [make_event("A", i // 150, status=str(i), text="x" * 100_000) for i in range(300)]
    for index in range(0, len(events), 50):
        api.save_events(events[index : index + 50])
    arguments = [BINARY_PATH, "export", "--consistency=strong", "--endpoint", api.url]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
        output = process.stdout.read(1_000_000)
        cluster.kill_processes("node-0")
        cluster.run_command("local", "start", "node-0", "--binary", get_previous_binary())
        output += process.stdout.read()
    assert process.returncode == 0
    statuses = [int(event["status"]) for event in decode_ndjson(output.decode())]
    assert sorted(statuses) == list(range(len(events)))


def test_unfinalized_restore_declares_its_uncertain_counts(cluster, tmp_path):
    source_directory = tmp_path / "backups"
    with reserve_cluster(tmp_path / "source") as source:
        start_previous_release(source, "--shards", 1)
        source.get_api().save_events(EVENTS)
        run_operation(source, "backup", source_directory)
    operation_id = start_slow_restore(cluster, source_directory)
    restart_nodes(cluster)
    set_settings(cluster, max_transfer_rate="100MiB/s")
    counts = wait_for_operation(cluster, operation_id)["restore"]
    assert len(EVENTS) <= counts["inserted"] + counts.get("uncertain_duplicates", 0)
    assert "has_uncounted_events" not in counts

    counts = run_operation(cluster, "restore", source_directory)["restore"]
    assert counts["duplicates"] == len(EVENTS) and "uncertain_duplicates" not in counts
