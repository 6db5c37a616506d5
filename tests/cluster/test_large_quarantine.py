"""A quarantine whose list exceeds the largest message between nodes."""

from harness.single_shard import list_entries

ENTRY_COUNT = 45_000


def test_list_works_beyond_the_frame_limit(new_cluster):
    new_cluster.bring_up("--shards", 1)
    directory = new_cluster.get_data_directory("node-0") / "quarantine"
    # The list has such an id three times.
    entry_ids = [f"{index:0240}" for index in range(ENTRY_COUNT)]
    for entry_id in entry_ids:
        (directory / f"{entry_id}.data").touch()
    flags = "--node=node-0", "--attempt-timeout-ms=120000", "--timeout=200"
    assert [entry["id"] for entry in list_entries(new_cluster, *flags)] == entry_ids
