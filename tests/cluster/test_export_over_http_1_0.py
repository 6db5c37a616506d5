"""An HTTP/1.0 response has no terminator, so an export needs `Waybill-Progress`."""

import socket

from harness.api import Api
from harness.commands import run_waybill
from harness.events import make_event
from harness.proxies import start_proxy
from harness.relay import relay_connections
from harness.waiting import wait_until


def test_export_that_breaks_at_a_line_end_shows_over_http_1_0(new_cluster, tmp_path, base_port):
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events([make_event("a"), make_event("b")])
    reply = bytearray()

    def cut_after_first_line(offset, data):
        reply.extend(data)
        line_end = reply.find(b"}\n")
        return data if line_end < 0 else reply[offset : line_end + 2]

    with relay_connections(new_cluster.get_api().url, transform_reply=cut_after_first_line) as url:
        configuration = (
            f"server {{ listen 127.0.0.1:{base_port}; location /v1 {{ proxy_pass {url}; }}"
            " location /readyz { return 200; } }"
        )
        with start_proxy("nginx", tmp_path, configuration):
            wait_until(Api(f"http://127.0.0.1:{base_port}").is_ready, "nginx")
            with socket.create_connection(("127.0.0.1", base_port), timeout=60) as client:
                client.sendall(b"GET /v1/export?consistency=strong HTTP/1.0\r\n\r\n")
                header, _, body = client.makefile("rb").read().partition(b"\r\n\r\n")
    assert b" 200 " not in header or not body.endswith(b"\n") or body.count(b"\n") == 2


def test_default_nginx_passes_only_an_export_with_an_end_byte(new_cluster, tmp_path, base_port):
    new_cluster.bring_up("--shards", 1)
    node_api = new_cluster.get_api()
    node_api.save_events([make_event("a"), make_event("b")])
    assert node_api.get_response("/v1/export").headers["X-Accel-Buffering"] == "no"
    location = f"location / {{ proxy_pass {node_api.url}; proxy_http_version 1.0; }}"
    with start_proxy("nginx", tmp_path, f"server {{ listen 127.0.0.1:{base_port}; {location} }}"):
        api = Api(f"http://127.0.0.1:{base_port}")
        wait_until(api.is_ready, "nginx")
        message = api.get_response("/v1/export").parse_error(400)["message"]
        assert "proxy_http_version 1.1" in message and "Waybill-Progress" in message
        result = run_waybill("export", "--consistency=strong", "--endpoint", api.url)
        assert result.stdout.count("\n") == 2
