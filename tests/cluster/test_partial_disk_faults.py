"""Disks that pass the write probe, always or between failures, and still cannot be relied on."""

import contextlib
import time

import pytest

from harness.erasure import erase_shipments
from harness.events import assert_stored_once, make_batch
from harness.failing_io import FailingIo
from harness.health import (
    get_problems,
    get_stop_refusal,
    wait_for_problems,
    wait_until_safe_to_stop,
)
from harness.operations import (
    count_replicas,
    get_nodes,
    run_operation,
    set_settings,
    submit_operation,
)
from harness.single_shard import merge_insert_parts, save_merged_part
from harness.unmerged_parts import truncate_segments
from harness.waiting import wait_until


@pytest.fixture
def failing_io(new_cluster, tmp_path):
    """Start new_cluster with one shard and three spares, under the control of the result."""
    control = FailingIo(tmp_path / "rule")
    new_cluster.bring_up("--shards=1", "--spare-nodes=3", environment=control.environment)
    yield control
    with contextlib.suppress(FileNotFoundError):
        control.stop_failures()


def write_until(api, is_finished, description):
    def write_and_check():
        api.post_events(make_batch(40))
        return is_finished()

    wait_until(write_and_check, description)


def is_safe_to_stop(api, name):
    return api.get_response(f"/v1/nodes/{name}/safe-to-stop").parse_json()["safe"]


def hang_syncs_twice(cluster, failing_io, name):
    """Return when the disk probe has succeeded after the second hang."""

    def has_disk_error():
        return get_nodes(cluster)[name]["disk_error"]

    for _ in range(2):
        failing_io.start_hanging("sync", f"*/{name}/data/*")
        wait_until(has_disk_error, "the disk error")
        failing_io.stop_failures()
        wait_until(lambda: not has_disk_error(), "a timely probe")


def test_stop_does_not_count_on_a_writer_whose_part_reads_hang(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    failing_io.start_hanging("read", "*/node-0/data/parts/*")
    write_until(api, lambda: "disk_unreliable" in get_problems(new_cluster), "the problem")
    assert "node-0 has an unreliable disk" in get_stop_refusal(new_cluster, "node-1")
    failing_io.stop_failures()
    wait_until_safe_to_stop(new_cluster, "node-1")


def test_node_whose_part_reads_hang_is_rebuilt(new_cluster, failing_io):
    set_settings(new_cluster, rebuild_delay="3s")
    failing_io.start_hanging("read", "*/node-2/data/parts/*")
    api = new_cluster.get_api("node-3")
    write_until(api, lambda: count_replicas(new_cluster)["node-2"] == 0, "the rebuild")


def test_node_whose_part_reads_hang_is_replaced_behind_another_move(new_cluster, failing_io):
    for shard_id in (1, 2, 3):
        run_operation(new_cluster, "shard", "split", shard_id)
    api = new_cluster.get_api("node-3")
    failing_io.start_hanging("read", "*/node-2/data/parts/*")
    deadline = time.monotonic() + 30  # The hung reads must occupy all of the node's workers.
    while time.monotonic() < deadline:
        api.post_events(make_batch(40))
        time.sleep(0.05)
    submit_operation(new_cluster, "node", "replace", "node-1", "node-4")
    submit_operation(new_cluster, "node", "replace", "node-2", "node-5")
    write_until(api, lambda: count_replicas(new_cluster)["node-2"] == 0, "the replacement")


def test_stop_does_not_count_on_a_disk_that_hangs_repeatedly(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    hang_syncs_twice(new_cluster, failing_io, "node-2")
    assert "node-2" in get_problems(new_cluster)["disk_unreliable"]["summary"]
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert not is_safe_to_stop(api, "node-1")
        time.sleep(0.2)


def test_disk_that_hangs_repeatedly_is_rebuilt_between_the_hangs(new_cluster, failing_io):
    events = make_batch(100)
    new_cluster.get_api().save_events(events)
    hang_syncs_twice(new_cluster, failing_io, "node-2")
    set_settings(new_cluster, rebuild_delay="3s")
    wait_until(lambda: count_replicas(new_cluster)["node-2"] == 0, "the rebuild")
    assert_stored_once(new_cluster.get_api().export_events(), events)


def test_disk_between_hangs_causes_no_outage_and_blocks_no_replacement(new_cluster, failing_io):
    hang_syncs_twice(new_cluster, failing_io, "node-2")
    new_cluster.kill_processes("node-1")
    wait_for_problems(new_cluster, "node_down", "disk_unreliable")
    run_operation(new_cluster, "node", "replace", "node-1", "node-4")


def test_hung_part_read_causes_no_outage_and_blocks_no_replacement(new_cluster, failing_io):
    save_merged_part(new_cluster)
    directory = new_cluster.get_data_directory("node-1")
    (path,) = wait_until(lambda: list((directory / "parts").iterdir()), "the part file")
    failing_io.start_hanging("read", f"*/node-1/data/parts/{path.name}")
    new_cluster.kill_processes("node-2")
    wait_for_problems(new_cluster, "node_down", "disk_unreliable")
    run_operation(new_cluster, "node", "replace", "node-2", "node-5")


def test_status_reports_an_outage_if_part_reads_hang_on_all_replicas(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    save_merged_part(new_cluster)
    failing_io.start_hanging("read", "*/node-[012]/data/parts/*")
    wait_until(lambda: api.post_events(make_batch(40)).status_code == 503, "a failed write")
    write_until(api, lambda: "shard_unwritable" in get_problems(new_cluster), "the outage")
    assert "hung reads" in get_problems(new_cluster)["shard_unwritable"]["remedy"]
    assert not new_cluster.get_status()["shards"][0]["writable"]
    failing_io.stop_failures()
    wait_until(lambda: "shard_unwritable" not in get_problems(new_cluster), "the end of the outage")
    api.save_events(make_batch(40))


def test_status_names_the_error_with_which_every_write_fails(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    save_merged_part(new_cluster)
    failing_io.start_failures("read_buffered", "ENOMEM", "*/node-[012]/data/parts/*")
    write_until(api, lambda: "shard_unwritable" in get_problems(new_cluster), "the outage")
    assert "Cannot allocate memory" in get_problems(new_cluster)["shard_unwritable"]["detail"]
    failing_io.stop_failures()
    wait_until(lambda: "shard_unwritable" not in get_problems(new_cluster), "the end of the outage")
    api.save_events(make_batch(40))


@pytest.mark.parametrize("fault", ["error", "hang"])
def test_idle_shard_is_unwritable_if_no_replica_can_read_its_parts(new_cluster, failing_io, fault):
    save_merged_part(new_cluster)
    if fault == "hang":
        failing_io.start_hanging("read", "*/node-[012]/data/parts/*")
    else:
        failing_io.start_failures("read_buffered", "ENOMEM", "*/node-[012]/data/parts/*")
    problem = wait_until(lambda: get_problems(new_cluster).get("shard_unwritable"), "the outage")
    assert "cannot read the stored parts" in problem["detail"]
    assert not new_cluster.get_status()["shards"][0]["writable"]
    failing_io.stop_failures()
    wait_until(lambda: new_cluster.get_status()["shards"][0]["writable"], "the end of the outage")


def test_stalled_duplicate_check_is_no_outage_after_a_takeover(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    save_merged_part(new_cluster)
    failing_io.start_hanging("read", "*/node-0/data/parts/*")
    deadline = time.monotonic() + 8  # A stall is reported after 5 s.
    while time.monotonic() < deadline:
        api.save_events(make_batch(40))
        assert "shard_unwritable" not in get_problems(new_cluster)
        time.sleep(0.2)


def test_stop_does_not_count_on_a_node_whose_reads_of_later_blocks_hang(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    save_merged_part(new_cluster, event_count=5000)
    wait_until_safe_to_stop(new_cluster, "node-1")
    failing_io.start_hanging("read_later_block", "*/node-0/data/parts/*")
    wait_until(lambda: "disk_unreliable" in get_problems(new_cluster), "the problem")
    assert not is_safe_to_stop(api, "node-1")


def test_stop_does_not_count_on_a_node_that_loads_its_erasures(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    erase_shipments(api, ["erased"])
    merge_insert_parts(new_cluster, lambda: make_batch(40))
    new_cluster.run_command("local", "stop", "node-0")
    truncate_segments(new_cluster, "node-0")
    failing_io.start_hanging("read_buffered", "*/node-0/data/parts/*")
    new_cluster.run_command("local", "start", "node-0", environment=failing_io.environment)
    wait_until(new_cluster.get_api("node-0").is_ready, "the readiness of node-0")
    wait_until(
        lambda: "node-0 lacks parts" in get_stop_refusal(new_cluster, "node-1"), "the refusal"
    )
    failing_io.stop_failures()
    wait_until_safe_to_stop(new_cluster, "node-1")


def test_stop_does_not_count_on_a_node_with_a_hung_read_that_no_probe_repeats(
    new_cluster, failing_io
):
    save_merged_part(new_cluster)
    failing_io.start_hanging("read_buffered", "*/data/parts/*")  # The probe's reads are direct.
    api = new_cluster.get_api("node-3")
    write_until(api, lambda: "disk_unreliable" in get_problems(new_cluster), "the problem")
    assert not all(is_safe_to_stop(api, name) for name in ("node-0", "node-1"))
    failing_io.stop_failures()
    wait_until_safe_to_stop(new_cluster, "node-1")


def test_hung_sync_that_no_probe_repeats_is_named(new_cluster, failing_io):
    failing_io.start_hanging("sync", "*/node-2/data/manifests/*")
    api = new_cluster.get_api("node-3")
    write_until(api, lambda: "disk_unreliable" in get_problems(new_cluster), "the problem")
    assert "node-2/data/manifests/" in get_problems(new_cluster)["disk_unreliable"]["detail"]
    assert not is_safe_to_stop(api, "node-1")


def test_two_unreliable_nodes_of_one_rack_are_rebuilt(new_cluster, tmp_path):
    failing_io = FailingIo(tmp_path / "rule")
    new_cluster.bring_up("--shards=2", "--spare-nodes=1", environment=failing_io.environment)
    set_settings(new_cluster, rebuild_delay="3s", maintenance_mode="on")
    api, names = new_cluster.get_api("node-1"), ["node-0", "node-3"]
    assert len({get_nodes(new_cluster)[name]["rack"] for name in names}) == 1

    def are_both_unreliable():
        problem = str(get_problems(new_cluster).get("disk_unreliable"))
        return all(name in problem for name in names)

    failing_io.start_hanging("read", "*/node-[03]/data/parts/*")
    try:
        write_until(api, are_both_unreliable, "two unreliable disks")
        set_settings(new_cluster, maintenance_mode="off")
        wait_until(
            lambda: not any(count_replicas(new_cluster)[name] for name in names), "both rebuilds"
        )
    finally:
        failing_io.stop_failures()
