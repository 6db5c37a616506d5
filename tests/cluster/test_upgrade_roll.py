"""`waybill upgrade roll`, with a command that restarts the processes of a local cluster."""

import base64
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH, run_waybill, start_waybill
from harness.etcd import EtcdMembers
from harness.events import make_batch
from harness.load import run_load
from harness.releases import get_previous_binary, get_release_binary
from harness.upgrades import list_outdated_processes, start_previous_release
from harness.waiting import TIMEOUT_SECONDS, wait_until

PROCESS_COUNT = 9  # Three of each role.


class RestartScript:
    """Logs each restart. It blocks, fails or pauses the run if a file names the process."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.log_path = directory / "restarts.log"
        self.log_path.touch()
        self.set_binary(BINARY_PATH)
        (directory / "restart.sh").write_text(f"""
            set -e
            cd '{directory}'
            echo "stop $1 $2" >> restarts.log
            '{BINARY_PATH}' local stop "$1" --dir '{cluster.directory}'
            [ ! -e "fail-$1" ] || exit 7
            run_pid=$(cut -d ' ' -f 4 /proc/$PPID/stat)  # The parent of its supervisor.
            if rm "pause-$1" 2>/dev/null; then kill -STOP $run_pid; touch paused; fi
            if [ -e "block-$1" ]; then touch blocked; exec sleep 100; fi
            '{BINARY_PATH}' local start "$1" --dir '{cluster.directory}' \\
              --binary "$(cat "binary-$1" 2>/dev/null || cat binary)"
            echo "start $1 $2" >> restarts.log
        """)
        command = f"exec sh {directory}/restart.sh {{name}} {{role}}"
        self.arguments = ["upgrade", "roll", "--exec", command]

    def set_binary(self, path):
        (self.directory / "binary").write_text(str(path))

    def run_roll(self, **options):
        return self.cluster.run_command(*self.arguments, timeout_seconds=None, **options)

    @contextlib.contextmanager
    def start_roll(self):
        command = [BINARY_PATH, *self.arguments, "--dir", self.cluster.directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.kill()

    def take_log(self):
        lines = [line.split() for line in self.log_path.read_text().splitlines()]
        self.log_path.write_text("")
        return lines

    def take_stopped_names(self):
        return [name for action, name, _ in self.take_log() if action == "stop"]


@pytest.fixture
def script(new_cluster, tmp_path):
    start_previous_release(new_cluster, "--shards", 1)
    return RestartScript(new_cluster, tmp_path)


def test_concurrent_runs_restart_one_process_at_a_time(script, tmp_path):
    cluster = script.cluster
    urls = [cluster.get_api(name).url for name in cluster.list_processes("node")]
    with run_load(urls, tmp_path), script.start_roll() as other_run:
        script.run_roll()
        assert other_run.wait() == 0
    log = script.take_log()
    assert [action for action, _, _ in log] == ["stop", "start"] * 2 * PROCESS_COUNT
    expected_roles = ["coordinator"] * 3 + ["etcd"] * 3 + ["node"] * 3
    assert [role for _, _, role in log[::2]] == expected_roles * 2
    assert not list_outdated_processes(cluster)
    assert cluster.run_json_command("upgrade", "status")["cluster_version"] == 3


def test_run_after_a_killed_one_starts_with_its_batch(script, tmp_path):
    (tmp_path / "block-node-1").touch()
    with script.start_roll() as killed_run:
        wait_until(
            lambda: (tmp_path / "blocked").exists() or killed_run.poll() is not None,
            "the stop of node-1",
            timeout_seconds=200,
        )
    assert script.take_stopped_names()[-2:] == ["node-0", "node-1"]
    (tmp_path / "block-node-1").unlink()
    script.run_roll()
    assert script.take_stopped_names() == ["node-1", "node-2"]
    assert not list_outdated_processes(script.cluster)


def test_paused_and_killed_runs_leave_each_shard_two_replicas(cluster, tmp_path):
    """Three runs share the fleet. A batch has the two nodes of a rack."""
    script = RestartScript(cluster, tmp_path)
    script.arguments += ["--batch-size", "2"]
    shards = [set(cluster.list_replica_nodes(index)) for index in range(2)]
    nodes = cluster.list_processes("node")
    *_, paused_name, blocked_name = sorted(shards[0], key=lambda name: nodes[name]["rack"])
    (tmp_path / f"pause-{paused_name}").touch()
    (tmp_path / f"block-{blocked_name}").touch()
    with script.start_roll() as paused_run:
        wait_until((tmp_path / "paused").exists, "the pause")
        with script.start_roll():
            wait_until((tmp_path / "blocked").exists, "the takeover")
            paused_run.send_signal(signal.SIGCONT)
            assert paused_run.wait(TIMEOUT_SECONDS) == 1
    assert cluster.get_api(paused_name).save_events(make_batch(20))["inserted"] == 20
    (tmp_path / f"block-{blocked_name}").unlink()
    script.run_roll()

    stopped_names, max_stopped_count = set(), 0
    for action, name, _ in (log := script.take_log()):
        stopped_names.add(name) if action == "stop" else stopped_names.discard(name)
        assert all(len(replicas & stopped_names) <= 1 for replicas in shards), log
        max_stopped_count = max(max_stopped_count, len(stopped_names))
    assert (stopped_names, max_stopped_count) == (set(), 2)
    assert {name for _, name, role in log if role == "node"} == nodes.keys()


@pytest.mark.parametrize("lacks_package", [False, True])
def test_rollback_after_a_halt_restarts_the_finished_processes_too(script, tmp_path, lacks_package):
    (tmp_path / "fail-node-1").touch()
    if lacks_package:
        (tmp_path / "binary-node-0").write_text(str(get_previous_binary()))
    result = script.run_roll(expected_exit_code=1)
    assert "the command for node-1: its exit code is 7" in result.stderr
    script.take_log()
    (tmp_path / "fail-node-1").unlink()
    script.set_binary(get_previous_binary())
    script.run_roll()
    names = script.take_stopped_names()
    assert names[0] == "node-1"
    assert len(set(names)) == len(names) == PROCESS_COUNT
    processes = script.cluster.run_json_command("upgrade", "status")["processes"]
    assert {process["binary_version"][0] for process in processes} == {"3"}


def test_run_skips_nothing_without_a_new_release_and_fails_with_two(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    script = RestartScript(new_cluster, tmp_path)
    (tmp_path / "fail-etcd-0").touch()
    script.run_roll(expected_exit_code=1)
    script.take_log()
    (tmp_path / "fail-etcd-0").unlink()
    (tmp_path / "binary-node-2").write_text(str(get_release_binary(4)))
    assert "node-2 runs 4.0.0" in script.run_roll(expected_exit_code=1).stderr
    assert len(set(script.take_stopped_names())) == PROCESS_COUNT


def test_command_does_not_outlive_its_run_or_start_without_its_permit(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    pid_path = tmp_path / "pids"
    pid_path.touch()
    command = f"sh -c 'echo $$ >> {pid_path}; exec sleep 500' && echo {{name}}"
    arguments = "upgrade", "roll", "--exec", command, "--dir", new_cluster.directory

    def list_pids():
        return pid_path.read_text().split()

    def has_stored_batch():
        entries = (
            EtcdMembers(new_cluster).call_method("etcd-0", "get", "waybill/v1/roll").get("kvs", [])
        )
        return any(b"coordinator/" in base64.b64decode(entry["value"]) for entry in entries)

    def has_ended(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return " Z " in Path(f"/proc/{pid}/stat").read_text()
        return True

    # A full pipe holds the run between its write to etcd and its command.
    read_end, write_end = os.pipe()
    pipe_size = os.write(write_end, b"\n" * fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ))
    with (
        open(read_end),
        subprocess.Popen([BINARY_PATH, *arguments], stderr=write_end) as paused_run,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(paused_run.kill)
        os.close(write_end)
        wait_until(has_stored_batch, "the first batch")
        paused_run.send_signal(signal.SIGSTOP)
        with start_waybill(tmp_path / "roll", *arguments) as later_run:
            [pid] = wait_until(list_pids, "the later run's command")
            later_run.process.kill()
            wait_until(lambda: has_ended(pid), "the end of the killed run's command")
        paused_run.send_signal(signal.SIGCONT)
        os.read(read_end, pipe_size)
        wait_until(lambda: paused_run.poll() or len(list_pids()) > 1, "the paused run's end")
        assert len(list_pids()) == 1

    EtcdMembers(new_cluster).call_method(
        "etcd-0", "del", "waybill/v1/roll"
    )  # Without a wait of 10 s.
    result = run_waybill(*arguments, "--wait-timeout=8", expected_exit_code=1)
    assert "has not ended" in result.stderr
    wait_until(lambda: has_ended(list_pids()[1]), "the end of the timed-out command")


def test_continued_run_replaces_another_build_of_its_release(script, tmp_path):
    first_build = shutil.copy(BINARY_PATH, tmp_path / "first-build")
    with open(first_build, "r+b") as file:
        # The note's type is NT_GNU_BUILD_ID, and the id follows its name.
        note_header = b"\3\0\0\0GNU\0"
        file.seek(file.read(4096).index(note_header) + len(note_header))
        file.write(b"another")
    script.set_binary(first_build)
    (tmp_path / "fail-node-1").touch()
    script.run_roll(expected_exit_code=1)
    script.take_log()
    (tmp_path / "fail-node-1").unlink()
    script.set_binary(BINARY_PATH)
    script.run_roll()
    assert len(set(script.take_stopped_names())) == PROCESS_COUNT


def test_command_without_a_name_is_refused(cluster):
    result = cluster.run_command("upgrade", "roll", "--exec", "true", expected_exit_code=1)
    assert "--exec lacks {name}" in result.stderr


def test_run_says_why_it_waits_for_the_first_status(tmp_path, base_port):
    arguments = "upgrade", "roll", "--exec", "true {name}", f"--coordinators=127.0.0.1:{base_port}"
    with start_waybill(tmp_path / "roll", *arguments) as run:
        wait_until(lambda: "Waiting for the cluster" in run.read_stderr(), "the cause")
        assert run.is_running()
