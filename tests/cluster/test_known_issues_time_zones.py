"""Open bugs of the vote on time zone rules. The README's known issues describe each."""

from harness import upgrades
from harness.commands import BINARY_PATH
from harness.known_issues import mark_known_issue
from harness.time_zones import SUMMER_TIME, post_local_time, start_with_other_tzdata_on_node_1


@mark_known_issue("node-1 is the majority of one upgraded node, and node-0 wins the tie of two")
def test_local_time_is_stored_once_if_the_first_upgraded_node_is_paused(new_cluster, tmp_path):
    apis = start_with_other_tzdata_on_node_1(new_cluster, tmp_path)
    post_local_time(apis[1], SUMMER_TIME).parse_json()
    upgrades.restart_processes(new_cluster, BINARY_PATH, "node-0")
    with new_cluster.pause_processes("node-1"):
        post_local_time(apis[0], SUMMER_TIME)
    assert apis[0].count_events() == 1


@mark_known_issue("the stopped node may have other rules, and wins the tie")
def test_local_time_is_saved_while_one_of_two_upgraded_nodes_is_down(new_cluster):
    upgrades.start_release_1_cluster(new_cluster, "--shards", 1)
    upgrades.restart_processes(new_cluster, BINARY_PATH, "node-0", "node-1")
    new_cluster.kill_processes("node-0")
    assert post_local_time(new_cluster.get_api("node-1"), SUMMER_TIME).status_code == 200
