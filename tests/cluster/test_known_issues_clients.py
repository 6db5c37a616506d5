"""Open bugs of the client commands and the proxy recipes. See docs/known-issues.md."""

import re
import time
import urllib.parse

from harness.api import Api
from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.proxies import start_proxy
from harness.upgrades import start_previous_release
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


@mark_known_issue("only the started process checks the keys of its config file")
def test_upgrade_leaves_no_process_down_beside_an_unknown_config_key(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    expected_names = set(new_cluster.get_pids())
    for role in ("etcd", "coordinator", "node"):
        (new_cluster.directory / f"{role}.toml").write_text("unknown_key = 1\n")
    new_cluster.run_command("local", "upgrade", "--binary", BINARY_PATH, expected_exit_code=1)
    time.sleep(1)  # The process exits after its restart with the previous binary.
    with expect_known_issue():
        assert set(new_cluster.get_pids()) == expected_names
