"""A client without a key repeats TLS handshakes."""

import concurrent.futures
import contextlib
import threading
import time

import pytest

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.small_cluster import measure_write_latency_ms, run_bench, start_small_cluster

pytestmark = pytest.mark.soak

HEALTH_CHECK_TIMEOUT_SECONDS = 2


@contextlib.contextmanager
def flood_with_handshakes(apis, ignored_exceptions=()):
    """Each element of apis gets one connection at a time."""
    has_ended = threading.Event()

    def repeat_handshakes(api):
        connection, handshake_count = api.open_connection(), 0
        while not has_ended.is_set():
            with contextlib.closing(connection), contextlib.suppress(*ignored_exceptions):
                connection.connect()
                handshake_count += 1
        return handshake_count

    with concurrent.futures.ThreadPoolExecutor(len(apis)) as executor:
        handshake_counts = executor.map(repeat_handshakes, apis)
        try:
            yield
        finally:
            has_ended.set()
    assert min(handshake_counts) > 0


def test_flood_of_handshakes_does_not_delay_writes(new_cluster):
    cluster = start_small_cluster(new_cluster, "--secure")
    idle_latency_ms = measure_write_latency_ms(cluster)
    apis = [cluster.get_api(name) for name in cluster.list_processes("node")]
    with flood_with_handshakes(16 * apis):
        latency_ms = measure_write_latency_ms(cluster)
    assert latency_ms <= 2 * idle_latency_ms


@mark_known_issue("nothing before its handshake tells a health check from the flood")
def test_busy_node_answers_health_checks_from_the_address_of_a_flood(new_cluster):
    cluster = start_small_cluster(new_cluster, "--secure")
    api, durations = cluster.get_api(), []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(run_bench, cluster, "--duration=20", "--clients=32")
        time.sleep(2)
        with flood_with_handshakes(100 * [api], ignored_exceptions=(OSError,)):
            while not load.done():
                start_time = time.monotonic()
                with (
                    contextlib.closing(api.open_connection()) as connection,
                    contextlib.suppress(OSError),
                ):
                    connection.request("GET", "/readyz")
                    connection.getresponse()
                durations.append(time.monotonic() - start_time)
    assert load.result()["writes"]["successes"] > 0
    with expect_known_issue():
        assert max(durations) <= HEALTH_CHECK_TIMEOUT_SECONDS
