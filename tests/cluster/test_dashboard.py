"""Every query of the Grafana dashboard gives a number in Prometheus."""

import json
import math
import shutil

from harness.commands import REPOSITORY_ROOT
from harness.events import make_batch
from harness.prometheus import start_prometheus
from harness.waiting import wait_until

DASHBOARD = json.loads((REPOSITORY_ROOT / "packaging/grafana/dashboard.json").read_text())


def test_every_panel_has_data(new_cluster, tmp_path):
    new_cluster.bring_up("--shards=1", "--secure")
    (tmp_path / "waybill-key").write_text(new_cluster.create_key("metrics")["key"])
    shutil.copy(new_cluster.ca_path, tmp_path / "waybill-ca.pem")
    apis = [new_cluster.get_api(name) for name in new_cluster.list_processes("node")]
    expressions = [
        target["expr"].replace("$job", "waybill").replace("$__rate_interval", "1m")
        for panel in DASHBOARD["panels"]
        for target in panel["targets"]
    ]
    assert len(expressions) >= len(DASHBOARD["panels"]) > 0
    with start_prometheus(tmp_path, [api.url for api in apis]) as prometheus:

        def has_number(expression):
            if any(math.isfinite(value) for _, value in prometheus.run_query(expression)):
                return True
            events = make_batch(1)
            apis[0].save_events(events)
            apis[0].get_timeline(events[0]["shipment_id"])
            return False

        for expression in expressions:
            wait_until(lambda expression=expression: has_number(expression), expression)
        assert prometheus.get_data("label/job/values", **{"match[]": "waybill_build_info"})
