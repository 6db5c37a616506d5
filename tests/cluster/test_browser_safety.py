"""What a web page of another origin can send to the ports of a loopback cluster."""

import json

from harness.api import Api
from harness.browser import REBOUND_NAME, start_browser
from harness.etcd import EtcdMembers
from harness.mock_server import format_response, serve_responses
from harness.waiting import wait_until

FOREIGN_HEADERS = {"Origin": "http://localhost:1", "Content-Type": "text/plain"}
REBOUND_HEADERS = {"Host": REBOUND_NAME}


def test_node_refuses_other_origins_and_rebound_names(api):
    for path in ("/v1/export", "/metrics", "/healthz"):
        for headers in (FOREIGN_HEADERS, REBOUND_HEADERS, {"Sec-Fetch-Site": "same-site"}):
            response = api.send_request("GET", path, headers=headers)
            assert response.parse_error(403)["code"] == "permission_denied"
            assert "Access-Control-Allow-Origin" not in response.headers
        # The port differs behind an SSH port forward.
        assert api.send_request("GET", path, headers={"Host": "localhost:1"}).status_code == 200


def test_browser_follows_a_link_only_to_the_page(api):
    paths = ["/ui", "/v1/cluster"]
    links = "".join(f'<a id="{path}" href="{api.url}{path}">link</a>' for path in paths)
    with (
        serve_responses(lambda *_: format_response(f"<!doctype html>{links}")) as other_url,
        start_browser() as browser,
    ):

        def follow_link(path):
            browser.driver.get(other_url.replace("127.0.0.1", "localhost"))
            browser.find_element(f'[id="{path}"]').click()

        follow_link("/ui")
        wait_until(lambda: browser.evaluate_for_each('#map [data-key="1/node-0"]', "1"), "the map")
        follow_link("/v1/cluster")
        browser.wait_for_text("body", "another origin")
        browser.driver.get(api.url.replace("127.0.0.1", REBOUND_NAME) + "/v1/cluster")
        browser.wait_for_text("body", "DNS rebinding")


def test_node_accepts_its_allowed_hosts(new_cluster):
    new_cluster.directory.mkdir(exist_ok=True)
    (new_cluster.directory / "node.toml").write_text('http_allowed_hosts = ["proxy.invalid"]\n')
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    api.send_request("GET", "/healthz", headers={"Host": "proxy.invalid:8080"}).parse_json()
    api.send_request("GET", "/healthz", headers=REBOUND_HEADERS).parse_error(403)


def test_etcd_has_no_api_that_a_page_can_use(shared_cluster):
    members = EtcdMembers(shared_cluster)
    api = Api(members.get_url("etcd-0"))
    body = json.dumps({"key": "dGVzdA==", "value": "dGVzdA=="})  # Base64 of "test".
    assert api.send_request("POST", "/v3/kv/put", body, FOREIGN_HEADERS).status_code == 404
    assert not members.has_key("etcd-0", "test")
    response = api.send_request("GET", "/version", headers=FOREIGN_HEADERS)
    assert response.status_code == 200
    assert "Access-Control-Allow-Origin" not in response.headers
    assert api.send_request("GET", "/version", headers=REBOUND_HEADERS).status_code == 421
