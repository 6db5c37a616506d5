"""Writes while etcd takes over a second to answer."""

from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.network import start_isolated_cluster
from harness.waiting import wait_until


def test_resend_is_acknowledged_while_etcd_is_slow(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        api, events = cluster.get_api(), make_batch(5)
        api.save_events(events)
        names = [list(cluster.list_processes(role)) for role in ("etcd", "coordinator")]
        with cluster.network.delay_packets(*names, 1.1):
            wait_until(
                lambda: all(api.post_events(make_batch(1)).status_code == 200 for _ in range(3)),
                "three consecutive acknowledgements",
                60,
            )
            for _ in range(3):
                response = api.post_events(events)
                assert response.status_code == 200, response.body


@mark_known_issue("a replica waits a fixed 700 ms for the sync that a strong read needs")
def test_strong_read_is_answered_while_the_coordinators_are_slow(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        api = cluster.get_api()
        api.save_events(make_batch(1))
        names = [list(cluster.list_processes(role)) for role in ("coordinator", "node")]
        with cluster.network.delay_packets(*names, 0.7):
            response = api.send_request("GET", "/v1/shipments/S/events", consistency="strong")
            with expect_known_issue():
                assert response.status_code == 200, response.body
