"""Writes while etcd takes over a second to answer."""

from harness.events import make_batch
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
