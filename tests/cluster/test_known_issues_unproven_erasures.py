"""Open bugs of erasures that are inserted again without proof of their commit."""

import concurrent.futures
import os
import signal
import time

from harness.commands import BINARY_PATH
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import make_batch, make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts
from test_erasure_evidence import quarantine_refused_erasure
from test_unproven_erasures import EVENTS, TO_TIME, lose_the_erasure


def get_writer_name(cluster):
    return cluster.get_status()["shards"][0]["writer"]


def signal_processes(pids, signal_number):
    """Unlike Cluster.send_signal, add no latency for a lookup of the pids."""
    for pid in pids:
        os.kill(pid, signal_number)


@mark_known_issue("a writer of 4.0 can commit a covered event after an erasure")
def test_recover_keeps_an_erasure_that_a_writer_of_4_0_committed(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", get_release_binary(4))
    cluster.get_api().save_events(EVENTS[:5])
    cluster.get_api().save_events(EVENTS[5:])
    merge_insert_parts(cluster, lambda: make_batch(1))
    time.sleep(2)  # The replicas journal the merge.
    api, pids = cluster.get_api(get_writer_name(cluster)), cluster.get_pids()
    coordinator_pids = [pids[name] for name in cluster.list_processes("coordinator")]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        # The erasure stays in flight until the event has followed it into the commit chain.
        signal_processes(coordinator_pids, signal.SIGSTOP)
        erasure = pool.submit(erase_shipments, api, ["S1"], to=TO_TIME)
        time.sleep(0.05)
        write = pool.submit(api.save_events, [make_event("S1", 50)])
        time.sleep(0.1)
        signal_processes(coordinator_pids, signal.SIGCONT)
        erasure.result()
        write.result()
    assert api.get_timeline("S1")["events"] == []
    signal_processes(pids.values(), signal.SIGSTOP)  # Before a merge takes the insert parts.
    cluster.kill_processes(*pids)
    erase_etcd(cluster)
    names = [name for name in pids if not name.startswith("etcd")]
    cluster.run_command("local", "start", *names, "--binary", BINARY_PATH)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    timeline = api.get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == []


@mark_known_issue("a writer of 4.0 ignores the evidence that an erasure was refused")
def test_writer_of_4_0_stores_no_decided_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    api.save_events(EVENTS[:5])
    quarantine_refused_erasure(cluster, "S1")
    api.save_events(EVENTS[5:])
    (holder_name,) = {entry["node"] for entry in list_entries(cluster)}
    other_names = sorted({*NODE_NAMES} - {holder_name})
    for name in other_names:
        cluster.run_command("local", "stop", name)
        cluster.run_command("local", "start", name, "--binary", get_release_binary(4))
        cluster.wait_until_healthy()
    cluster.run_command("local", "stop", holder_name)  # A node of 4.0 becomes the writer.
    cluster.get_api(other_names[0]).save_events(make_batch(1))
    cluster.start_processes(holder_name)
    cluster.wait_until_healthy()
    assert get_writer_name(cluster) in other_names
    assert api.get_timeline("S1")["events"] == EVENTS
    cluster.run_command("quarantine", "restore")
    timeline = api.get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS


@mark_known_issue("an accepted loss matches an erasure by its hash, whatever its commit version")
def test_accepted_loss_revives_no_later_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    erase_shipments(api, ["OTHER"], to=TO_TIME)
    merge_insert_parts(cluster, lambda: make_batch(2))
    lose_the_erasure(cluster)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    cluster.wait_until_healthy()
    api.save_events(EVENTS)
    quarantine_refused_erasure(cluster, "S1")
    api.save_events(EVENTS)
    assert api.get_timeline("S1")["events"] == EVENTS
    erase_etcd(cluster)
    cluster.run_command("recover")
    timeline = api.get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS
