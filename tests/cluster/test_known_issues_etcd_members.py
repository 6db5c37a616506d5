"""Open bugs of outdated etcd launchers and settings. See docs/known-issues.md."""

from harness.commands import start_waybill
from harness.disk_faults import wipe_directory
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until
from test_coordinator_replacement import build_launcher_arguments, replace_host


@mark_known_issue("the launcher names no remedy if no data directory has a membership")
def test_empty_member_that_waits_for_a_replaced_host_names_the_setting(new_cluster, tmp_path):
    cluster, log_path = new_cluster, tmp_path / "launcher.stderr"
    cluster.bring_up("--shards", 1)
    outdated_arguments = build_launcher_arguments(cluster, "etcd-1")
    removed_address = cluster.list_processes("etcd")["etcd-0"]["rpc_address"]
    replace_host(cluster, 0, 3)
    cluster.kill_processes(*cluster.get_pids().keys() & cluster.list_processes("etcd"))
    wipe_directory(cluster.get_data_directory("etcd-1"))

    def find_warning():
        complete_lines = log_path.read_text(errors="replace").split("\n")[:-1]
        warnings = (line for line in complete_lines if "waiting to start" in line)
        return next((line for line in warnings if removed_address in line), None)

    with start_waybill(tmp_path / "launcher", *outdated_arguments):
        warning = wait_until(find_warning, f"a warning that names {removed_address}")
    with expect_known_issue():
        assert "`members`" in warning or "--members" in warning
