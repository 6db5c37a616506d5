"""Known faults with damaged segments."""

from harness.etcd import erase_etcd
from harness.known_issues import mark_known_issue
from harness.single_shard import NODE_NAMES, list_entries
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from test_damaged_record_header import SECTOR_BYTES


@mark_known_issue("the new manifest omits the part, so its record counts as obsolete")
def test_recover_quarantines_a_record_without_a_header(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_unmerged_part(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        with path.open("r+b") as file:
            file.seek(FIRST_RECORD_OFFSET)
            file.write(bytes(SECTOR_BYTES))
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    assert "corrupt" in [entry["reason"] for entry in list_entries(cluster)]
