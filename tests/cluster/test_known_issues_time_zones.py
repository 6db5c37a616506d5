"""Open bugs of the vote on time zone rules. The README's known issues describe each."""

import time

from harness.known_issues import mark_known_issue
from harness.time_zones import (
    SUMMER_TIME,
    WINTER_TIME,
    post_local_time,
    start_with_other_tzdata_on_node_1,
)


@mark_known_issue("a batch does not wait for the retry of a failed vote call")
def test_local_time_is_stored_once_after_a_failed_vote_call(new_cluster, tmp_path):
    apis = start_with_other_tzdata_on_node_1(new_cluster, tmp_path, "node-0", shard_count=1)
    for api, paused_name in zip(apis, ("node-1", "node-0"), strict=True):
        with new_cluster.pause_processes(paused_name):
            post_local_time(api, WINTER_TIME).parse_json()
        new_cluster.wait_until_healthy()
    time.sleep(5)  # The failed calls are due for a retry.
    for api in apis:
        post_local_time(api, SUMMER_TIME)
    assert apis[0].count_events() <= 2, "SUMMER_TIME is stored with two offsets"
