"""Open bugs of requests that arrive after their sender has given up. See README.md."""

import json
import time

from harness.events import make_batch, make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.network import start_isolated_cluster
from harness.single_shard import NODE_NAMES
from test_unproven_erasures import TO_TIME

RETRANSMISSION_SECONDS = 15


@mark_known_issue("TCP retransmits the request of a closed connection")
def test_refused_erasure_does_not_commit_after_a_partition(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--spare-nodes=1") as cluster:
        gateway_api, api = cluster.get_api("node-3"), cluster.get_api("node-0")
        gateway_api.save_events(make_batch(1))  # It opens the connection to the writer.
        events = [make_event("S1", 0)]
        with cluster.network.partition_one_way(["node-3"], NODE_NAMES):
            body = json.dumps({"shipment_ids": ["S1"], "to": TO_TIME}).encode()
            headers = {"Content-Type": "application/json"}
            gateway_api.send_request("POST", "/v1/shipments/erase", body, headers).parse_error(503)
            time.sleep(2)
            api.save_events(events)
            assert api.get_timeline("S1")["events"] == events
        for _ in range(RETRANSMISSION_SECONDS):
            time.sleep(1)
            with expect_known_issue():
                assert api.get_timeline("S1")["events"] == events
