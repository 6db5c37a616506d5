"""Open bugs beside faulty disks. See README.md."""

import time

from harness.failing_io import FailingIo
from harness.known_issues import expect_known_issue, mark_known_issue
from test_merge_backlog import make_large_batch

RETRY_TIMEOUT_SECONDS = 20  # Twice the time after which an insert part moves to a file.


def post_with_retries(api, events):
    """Return the first response with status 200, or the last one after RETRY_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while (response := api.post_events(events)).status_code != 200 and time.monotonic() < deadline:
        time.sleep(0.2)
    return response


@mark_known_issue("insert parts that cannot move to files stay in memory, which has a limit")
def test_shard_accepts_writes_while_no_staged_part_can_be_created(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards=1", environment=failing_io.environment)
    api = cluster.get_api()
    # It matches the outputs of merges, and the temporary files of insert parts.
    failing_io.start_failures("open", "EIO", "*/data/staging/0*")
    for _ in range(40):  # 80 MB: above the limit for slow merges, and below 96 MiB.
        api.save_events(make_large_batch())
    for batch_index in range(40, 150):
        response = post_with_retries(api, make_large_batch())
        assert response.status_code == 200 or b"waiting for a merge" in response.body, response
        with expect_known_issue():
            assert response.status_code == 200, f"batch {batch_index}: {response.body}"
    assert api.count_events() == 1500
