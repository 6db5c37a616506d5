"""Open bugs in the values of fields and their matching. The README lists them."""

from harness.api import retry_request
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.upgrades import replace_binary, start_release_1_cluster


def send_query(api, **members):
    return retry_request(lambda: api.run_query("/v1/query", members, consistency="strong"))


@mark_known_issue("the check for skipped numbers groups the strings, and groups are limited")
def test_version_1_finds_a_number_among_more_strings_than_a_query_has_groups(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    api = new_cluster.get_api()
    for first_id in range(0, 110_000, 10_000):
        order_ids = map(str, range(first_id, first_id + 10_000))
        api.save_events([make_event(order_id) | {"order": order_id} for order_id in order_ids])
    response = send_query(api, where={"order": [9, "9"]}, aggregates=["count"])
    assert response.parse_json()["rows"] == [{"count": 1}]
