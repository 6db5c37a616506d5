"""Prometheus after the nodes of its http_sd_configs have been replaced."""

import shutil

import pytest

from harness.operations import add_node, forget_node
from harness.prometheus import start_prometheus
from harness.waiting import wait_until


@pytest.mark.soak
def test_unscraped_node_raises_an_alert(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--secure", "--spare-nodes=1")
    (tmp_path / "waybill-key").write_text(cluster.create_key("read")["key"] + "\n")
    shutil.copy(cluster.ca_path, tmp_path / "waybill-ca.pem")
    with start_prometheus(tmp_path, [cluster.get_api("node-3").url] * 3) as prometheus:

        def list_scraped_nodes():
            series = prometheus.run_query('up{scope="node"} == 1')
            return {labels["instance"] for labels, _ in series}

        def list_undiscovered_nodes():
            alerts = prometheus.list_alerts("WaybillNodeNotDiscovered")
            return {alert["labels"]["node"] for alert in alerts}

        wait_until(lambda: len(list_scraped_nodes()) == 4, "the first scrapes")
        forget_node(cluster, "node-3")
        cluster.run_command("local", "stop", "node-3")
        new_name = add_node(cluster)
        prometheus.wait_for_value(f'max(waybill_cluster_node_up{{node="{new_name}"}})', 1)
        wait_until(lambda: list_undiscovered_nodes() == {new_name}, "the alert")
