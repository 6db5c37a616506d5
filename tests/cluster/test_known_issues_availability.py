"""Open bugs beside absent nodes. See docs/known-issues.md."""

import contextlib
import signal
import time

from harness.api import NDJSON_CONTENT_TYPE
from harness.events import encode_ndjson, make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until

TIMEOUT_SECONDS = 10


@mark_known_issue("the two absent replicas may be the only witnesses of a rollback of etcd")
def test_two_of_four_replicas_serve_after_a_restart_of_all_coordinators(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    name = cluster.run_json_command("local", "add-node", "--rack", "rack-1")["name"]
    cluster.run_command("replica", "add", "--shard", 1, "--node", name, "--wait")
    coordinator_names = list(cluster.list_processes("coordinator"))
    cluster.kill_processes("node-1", name, *coordinator_names)
    cluster.start_processes(*coordinator_names)
    api = cluster.get_api()
    with expect_known_issue():
        wait_until(
            lambda: api.send_request("GET", "/v1/export", consistency="strong").status_code == 200,
            "a strong read",
            TIMEOUT_SECONDS,
        )


@mark_known_issue("a stopping node gives its requests 5 s, even if they make progress")
def test_long_upload_outlasts_the_stop_of_its_node(cluster):
    def generate_body():
        cluster.send_signal(signal.SIGTERM, "node-0")
        for _ in range(15):
            yield encode_ndjson(make_batch(1)).encode()
            time.sleep(1)

    status_code = None
    with contextlib.closing(cluster.get_api("node-0").open_connection()) as connection:
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        with contextlib.suppress(ConnectionError):
            headers = {"Content-Type": NDJSON_CONTENT_TYPE}
            connection.request("POST", "/v1/events", generate_body(), headers)
            status_code = connection.getresponse().status
    with expect_known_issue():
        assert status_code == 200
