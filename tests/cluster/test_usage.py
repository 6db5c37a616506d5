"""Command-line parsing."""

import re

import pytest

from harness.commands import run_waybill


def test_version():
    assert re.fullmatch(r"waybill \d+\.\d+\.\d+\n", run_waybill("--version").stdout)


def test_help_describes_the_selected_command():
    assert "ingest" in run_waybill("--help").stdout
    assert "--spare-nodes" in run_waybill("local", "up", "--help").stdout
    assert "--data-dir" in run_waybill("node", "--help").stdout
    assert "--data-dir" not in run_waybill("node", "drain", "--help").stdout


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ([], "a command is required"),
        (["local"], "a command is required"),
        (["stauts"], "unknown command 'stauts'"),
        (["retention", "--dir", "a"], "a command is required; expected one of show, set"),
        (["local", "status", "--dir", "a"], "unknown command 'status'; expected one of up, down"),
        (["local", "list"], "--dir"),
        (["get"], "shipment_id"),
        (["get", "s", "--limit=0"], "--limit"),
        (["get", "s", "--consistency=eventual"], "--consistency"),
        (["init", "--shards=4097"], "4096"),
        (["bench", "--duration=nan"], "--duration"),
        (["status", "--dir=a", "--endpoint=b"], "excludes"),
        (["shard"], "a command is required"),
        (["shard", "merge", "1"], "second"),
        (["shard", "split", "first"], "first"),
        (["shard", "split", "1.5"], "1.5"),
        (["replica", "add", "--node=n"], "--shard"),
        (["replica", "add", "--node=n", "--shard=-1"], "--shard"),
        (["replica", "add", "--node=n", "--shard=4294967296"], "--shard"),
        (["node", "replace", "old"], "new"),
        (["node", "drain", "a", "b"], "not expected: b"),
        (["node", "darin", "a"], "darin"),
        (["rebalance", "--dry-run", "--wait"], "excludes"),
        (["operations", "cancel"], "id"),
        (["operations", "wait", "0"], "from 1"),
        (["settings", "get", "rate"], "max_transfer_rate"),
        (["settings", "set", "rebuild_delay"], "value"),
        (["local", "add-node"], "--dir"),
        (["backup"], "a directory or a subcommand"),
        (["backup", "list"], "directory"),
        (["backup", "prun", "a"], "not expected: a"),
        (["backup", "delete", "a"], "name"),
        (["backup", "prune", "a", "--keep=0"], "--keep"),
        (["restore"], "directory"),
    ],
)
def test_usage_error(arguments, expected_text):
    result = run_waybill(*arguments, expected_exit_code=2)
    assert expected_text in result.stderr
    assert result.stdout == ""


def test_client_command_needs_a_cluster():
    assert "WAYBILL_ENDPOINT" in run_waybill("status", expected_exit_code=1).stderr
