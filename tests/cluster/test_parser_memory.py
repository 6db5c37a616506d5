"""A parse that waits for its next step keeps no buffer outside the request budget."""

import contextlib
import gzip

from harness.events import encode_ndjson, make_event, make_shipment_id
from harness.memory import read_memory_mib
from harness.raw_http import RawConnection, format_post_header

REQUEST_COUNT = 300
# Buffers for all the requests would take over 600 MiB.
MAX_NODE_RSS_MIB = 450


def test_many_compressed_batches_with_a_large_event(shared_cluster, api):
    event = make_event(make_shipment_id(), text="x" * 900_000)
    body = gzip.compress(encode_ndjson([event]).encode())
    request = format_post_header(len(body), {"Content-Encoding": "gzip"}) + body
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(RawConnection(api.url, request[:-1])) for _ in range(REQUEST_COUNT)
        ]
        for connection in connections:
            connection.socket.sendall(request[-1:])
        status_codes = {connection.read_response().status_code for connection in connections}
    assert status_codes <= {200, 429, 503}
    assert read_memory_mib(shared_cluster.get_pids()["node-0"], "VmHWM") < MAX_NODE_RSS_MIB
