"""Asks the etcd members of a local cluster for their state."""

import http.client
import json

from harness.api import Api
from harness.etcd import send_request
from harness.waiting import wait_until


def is_voting_member(client_url, member_count):
    """Return whether the member has a quorum, and knows member_count members that all vote."""
    api = Api(client_url)
    try:
        if api.send_request("GET", "/health").status_code != 200:
            return False
    except (OSError, http.client.HTTPException):
        return False
    members = json.loads(send_request(client_url, "member", "list") or "{}").get("members", [])
    return len(members) == member_count and not any(member.get("isLearner") for member in members)


def wait_until_etcd_is_healthy(cluster):
    urls = [member["http_url"] for member in cluster.list_processes("etcd").values()]
    wait_until(
        lambda: all(is_voting_member(url, len(urls)) for url in urls), "voting etcd members only"
    )
