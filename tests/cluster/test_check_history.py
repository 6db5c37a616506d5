"""check_history.py, which reaches a cluster only through its HTTP API."""

import json
import signal
import sys
from pathlib import Path

from harness.commands import start_command
from harness.waiting import wait_until

SCRIPT_PATH = Path(__file__).with_name("check_history.py")


def test_checks_history_through_a_restart_and_refuses_a_second_run(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards=2", "--secure")
    environment = {
        "WAYBILL_CA_FILE": cluster.ca_path,
        "WAYBILL_API_KEY": cluster.create_key("write")["key"],
    }
    history_path = tmp_path / "history.ndjson"
    command_line = [sys.executable, SCRIPT_PATH, "--endpoint", cluster.get_api().url]
    flags = ["--duration=3600", "--history", history_path]
    with start_command(tmp_path / "first", command_line + flags, environment) as command:
        wait_until(
            lambda: "every shard has served" in command.read_stderr() or not command.is_running(),
            "the start of the load",
        )
        cluster.kill_processes("node-1")
        cluster.start_processes("node-1")
        command.process.send_signal(signal.SIGTERM)
        command.wait_for_exit(0)
    result = json.loads(command.read_stdout())
    assert result["violations"] == 0
    assert result["stored_events"] == cluster.get_api().count_events() > 0
    records = map(json.loads, history_path.read_text().splitlines())
    write_count = sum("writes" in record for record in records)
    assert write_count == sum(result["writes_by_status"].values())

    with start_command(tmp_path / "second", command_line, environment) as command:
        command.wait_for_exit(1)
    assert f"already holds {result['stored_events']} events" in command.read_stderr()
