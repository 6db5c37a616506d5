"""Real Prometheus, with the shipped configuration and rules, on a secured cluster."""

import re
import shutil

import pytest

from harness import disk_faults
from harness.api import build_timeline_path
from harness.cluster import reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_tool
from harness.events import make_batch, make_timeline
from harness.prometheus import CONFIG_DIRECTORY, list_alert_rules, start_prometheus, sum_samples
from harness.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]
METRIC_PATHS = ["/metrics", "/metrics/cluster"]
# Its name needs escaping in a label value.
SPARE_RACK = 'rack"\\'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each test leaves it healthy."""
    with reserve_cluster(tmp_path_factory.mktemp("metrics") / "cluster") as cluster:
        cluster.bring_up("--shards=1", "--secure")
        yield cluster


@pytest.fixture(scope="module")
def prometheus(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("prometheus")
    (directory / "waybill-key").write_text(cluster.create_key("read")["key"] + "\n")
    shutil.copy(cluster.ca_path, directory / "waybill-ca.pem")
    with start_prometheus(directory, [cluster.get_api(name).url for name in NODE_NAMES]) as server:
        server.wait_for_value('sum(up{job="waybill"})', 2 * len(NODE_NAMES))
        yield server


def run_promtool(*arguments, input_text=""):
    run_tool("promtool", *arguments, input_text=input_text, cwd=CONFIG_DIRECTORY)


def fetch_metrics(cluster, name, path="/metrics"):
    response = cluster.get_api(name).get_response(path)
    assert response.status_code == 200, response.body
    return response.body.decode()


def wait_for_cluster_value(prometheus, selector, expected_value):
    prometheus.wait_for_value(f"sum(max without (instance, rack) ({selector}))", expected_value)


def test_rules_pass_promtool_and_each_has_a_test_and_a_runbook():
    run_promtool("check", "rules", "--lint-fatal", "alerts.yml")
    run_promtool("test", "rules", "alerts_test.yml")
    tests = (CONFIG_DIRECTORY / "alerts_test.yml").read_text()
    for rule in list_alert_rules():
        assert f'alertname="{rule["alert"]}"' in tests
        assert rule["annotations"].keys() == {"summary", "runbook"}


def test_metrics_need_a_key_and_pass_promtool(cluster):
    anonymous_api = cluster.get_api().copy_with_key(None)
    for path in [*METRIC_PATHS, "/metrics/targets"]:
        anonymous_api.send_request("GET", path).parse_error(401)
    for path in METRIC_PATHS:
        run_promtool("check", "metrics", input_text=fetch_metrics(cluster, "node-0", path))


def test_counters_match_the_requests(cluster, prometheus):
    api, timeline = cluster.get_api("node-1"), make_timeline(7)
    names = {
        "events": "waybill_events_total",
        "requests": "waybill_http_requests_total",
        "timed": "waybill_http_request_duration_seconds_count",
    }
    # Retries would make the counts unknown, so each request is sent once and counted by its result.
    responses = [
        api.post_events(timeline),
        api.post_events(timeline + make_batch(30)),
        api.post_events([*make_batch(5), {"shipment_id": "no time"}], on_invalid="report"),
        api.post_body(b"not JSON"),
        api.copy_with_key(None).post_events(timeline),
    ]
    lookups = [api.send_request("GET", build_timeline_path(f"id-{index}")) for index in range(11)]
    replies = [response.parse_json(response.status_code) for response in responses]

    def wait_for_sum(name, labels, expected_value):
        selector = f'{names[name]}{{instance="node-1", {labels}}}'
        prometheus.wait_for_value(f"sum({selector})", expected_value)

    for outcome, key in [("inserted", "inserted"), ("duplicate", "duplicates")]:
        wait_for_sum("events", f'outcome="{outcome}"', sum(reply.get(key, 0) for reply in replies))
    for outcome in ("rejected", "unsaved"):
        count = sum(len(reply.get(outcome, [])) for reply in replies)
        wait_for_sum("events", f'outcome="{outcome}"', count)
    for endpoint, sent_requests in [("ingest", responses), ("timeline", lookups)]:
        codes = [response.status_code for response in sent_requests]
        for code in set(codes):
            wait_for_sum("requests", f'endpoint="{endpoint}", code="{code}"', codes.count(code))
        wait_for_sum("timed", f'endpoint="{endpoint}"', codes.count(200))

    cluster.get_api("node-0").save_events(make_batch(3))
    wait_for_cluster_value(prometheus, "waybill_shard_rows", api.count_events())
    texts = [fetch_metrics(cluster, name) for name in NODE_NAMES]
    assert sum(sum_samples(text, "waybill_commit_stage_duration_seconds_count") for text in texts)
    assert sum_samples(texts[2], "waybill_events_total") == 0


def test_damage_is_counted_and_alerts(cluster, prometheus):
    api, directory = cluster.get_api(), cluster.get_data_directory("node-2")

    def find_part_file():
        api.save_events(make_batch(10))
        return disk_faults.list_part_files(directory)

    wait_until(find_part_file, "a part file")
    with cluster.pause_processes("node-2"):
        for path in disk_faults.list_part_files(directory):
            disk_faults.flip_bit(path, 0)
    cluster.run_command("verify", expected_exit_code=None)
    [alert] = wait_until(lambda: prometheus.list_alerts("WaybillPartsDamaged"), "the alert")
    assert (alert["state"], alert["labels"]["instance"]) == ("firing", "node-2")
    cluster.wait_until_healthy()
    text = fetch_metrics(cluster, "node-2")
    assert sum_samples(text, "waybill_quarantined_parts") > 0
    assert sum_samples(text, "waybill_transfer_bytes_total", direction="received") > 0
    assert sum_samples(fetch_metrics(cluster, "node-0"), "waybill_scrubbed_bytes_total") > 0


def test_loss_of_two_racks_fires_an_alert_that_ends_with_their_return(cluster, prometheus):
    lost_names = ["node-0", "node-1", "coordinator-0", "etcd-0"]
    cluster.kill_processes(*lost_names)

    def find_firing_alert():
        alerts = prometheus.list_alerts("WaybillShardUnwritable")
        return next((alert for alert in alerts if alert["state"] == "firing"), None)

    alert = wait_until(find_firing_alert, "a firing WaybillShardUnwritable")
    assert alert["annotations"]["summary"].startswith("Shard 1 has fewer than two replicas")
    expected_alerts = {
        *(("WaybillNodeDown", "node-0"), ("WaybillNodeDown", "node-1")),
        *(("WaybillCoordinatorDown", "coordinator-0"), ("WaybillEtcdMemberDown", None)),
    }

    def list_subjects():
        labels = [alert["labels"] for alert in prometheus.list_alerts()]
        return {(each["alertname"], each.get("node") or each.get("coordinator")) for each in labels}

    wait_until(lambda: expected_alerts <= list_subjects(), "an alert for each lost process")

    cluster.kill_processes("etcd-1")
    wait_until(lambda: prometheus.list_alerts("WaybillNoCoordinator"), "WaybillNoCoordinator")
    wait_for_cluster_value(prometheus, "waybill_coordinator_up", 2)

    cluster.start_processes(*lost_names, "etcd-1")
    cluster.wait_until_healthy()
    expected_alerts |= {("WaybillShardUnwritable", None), ("WaybillNoCoordinator", None)}
    wait_until(lambda: expected_alerts.isdisjoint(list_subjects()), "the end of the alerts")


def test_rules_and_manual_name_the_metrics_that_exist(cluster, prometheus, tmp_path):
    # A new node is discovered. These steps also create the series that depend on a state.
    name = cluster.run_json_command("local", "add-node", "--rack", SPARE_RACK)["name"]
    cluster.run_command("retention", "set", "50y")
    cluster.run_command("backup", tmp_path / "backup", "--wait")
    wait_until(
        lambda: (
            [labels["rack"] for labels, _ in prometheus.run_query(f'up{{instance="{name}"}} == 1')]
            == [SPARE_RACK]
        ),
        "a scrape of the new node",
    )
    cluster.run_command("local", "stop", name, "node-2")
    disk_faults.copy_directory(
        cluster.get_data_directory("node-2"), cluster.get_data_directory(name)
    )
    cluster.start_processes(name, "node-2")
    wait_until(lambda: prometheus.list_alerts("WaybillNodeHalted"), "WaybillNodeHalted")

    scraped_names = set(prometheus.get_data("label/__name__/values"))
    for rule in list_alert_rules():
        text = rule["expr"] + rule["annotations"]["runbook"]
        for metric_name in re.findall(r"\b(?:waybill|process)_\w+", text):
            assert {metric_name, f"{metric_name}_bucket"} & scraped_names, rule["alert"]
    for group in prometheus.get_data("rules")["groups"]:
        assert {rule["health"] for rule in group["rules"]} == {"ok"}
    manual = (REPOSITORY_ROOT / "docs/monitoring.md").read_text()
    first_cells = re.findall(r"^\| (`[a-z_]+`[^|]*)\|", manual, re.MULTILINE)
    documented_names = set(re.findall(r"`(\w+)`", " ".join(first_cells)))
    assert documented_names == {
        re.sub(r"^waybill_|_(bucket|sum|count)$", "", metric_name)
        for metric_name in scraped_names
        if metric_name.startswith(("waybill_", "process_"))
    }
    cluster.run_command("node", "forget", name, "--wait")
    cluster.forgotten_node_names.add(name)
    cluster.wait_until_healthy()
