"""Open bugs of the services and of their monitoring. See docs/known-issues.md."""

import re
import shutil
import time

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import add_node, forget_node
from harness.prometheus import start_prometheus
from harness.waiting import wait_until

# The load and the disk of the test machine can raise these at any time.
UNRELATED_ALERT_PATTERN = re.compile("Slow|Delayed|DiskSpace|MergesFailing")


@mark_known_issue("Prometheus keeps the last target list, and no rule compares it with the nodes")
def test_unscraped_node_raises_an_alert(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--secure", "--spare-nodes=1")
    (tmp_path / "waybill-key").write_text(cluster.create_key("read")["key"] + "\n")
    shutil.copy(cluster.ca_path, tmp_path / "waybill-ca.pem")
    with start_prometheus(tmp_path, [cluster.get_api("node-3").url] * 3) as prometheus:

        def list_scraped_nodes():
            series = prometheus.run_query('up{scope="node"} == 1')
            return {labels["instance"] for labels, _ in series}

        def list_alert_names():
            names = {alert["labels"]["alertname"] for alert in prometheus.list_alerts()}
            return {name for name in names if not UNRELATED_ALERT_PATTERN.search(name)}

        wait_until(lambda: len(list_scraped_nodes()) == 4, "the first scrapes")
        forget_node(cluster, "node-3")
        cluster.run_command("local", "stop", "node-3")
        new_name = add_node(cluster)
        prometheus.wait_for_value(f'max(waybill_cluster_node_up{{node="{new_name}"}})', 1)
        time.sleep(10)  # Several intervals of discovery and of rule evaluation.
        with expect_known_issue():
            assert new_name in list_scraped_nodes() or list_alert_names()
