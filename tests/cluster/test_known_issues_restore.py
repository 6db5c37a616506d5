"""Known faults of a restore that fails or is cancelled."""

from harness.cluster import reserve_cluster
from harness.known_issues import mark_known_issue
from harness.operations import (
    cancel_operation,
    run_operation,
    save_bulk_events,
    set_settings,
    submit_operation,
)
from harness.waiting import wait_until


@mark_known_issue("the operation keeps the counts of the coordinator's last poll")
def test_cancelled_restore_counts_every_inserted_event(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        save_bulk_events(source)
        run_operation(source, "backup", directory)
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    set_settings(cluster, max_transfer_rate="2MiB/s")
    operation_id = submit_operation(cluster, "restore", directory)
    wait_until(api.count_events, "a restored event")
    assert cancel_operation(cluster, operation_id)["restore"]["inserted"] == api.count_events()
