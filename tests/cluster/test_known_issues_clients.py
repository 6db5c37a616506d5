"""Open bugs of the client commands and the proxy recipes. See docs/known-issues.md."""

import re
import urllib.parse

from harness.api import Api
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.proxies import start_proxy
from harness.waiting import wait_until


@mark_known_issue("nginx answers with the result of its last attempt")
def test_nginx_recipe_keeps_a_503_beside_dead_nodes(tmp_path, base_port):
    def handle_request(target, _body):
        return format_response("{}", 200 if target == "/readyz" else 503)

    with serve_responses(handle_request) as url:
        recipe = re.sub(r".*ssl_.*", "", read_code_blocks("load-balancers.md", "nginx"))
        for original, replacement in {
            "443 ssl": f"127.0.0.1:{base_port}",
            "https://": "http://",
            "10.0.1.2:7400": urllib.parse.urlsplit(url).netloc,
            "10.0.2.2:7400": f"127.0.0.1:{base_port + 1}",
            "10.0.3.2:7400": f"127.0.0.1:{base_port + 2}",
        }.items():
            recipe = recipe.replace(original, replacement)
        assert " 10.0." not in recipe
        with start_proxy("nginx", tmp_path, recipe):
            api = Api(f"http://127.0.0.1:{base_port}")
            wait_until(api.is_ready, "nginx")
            with expect_known_issue():
                assert {api.post_events(make_batch(1)).status_code for _ in range(9)} == {503}
