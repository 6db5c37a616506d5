"""`waybill demo`."""

import json
import signal

import pytest

from harness.commands import start_waybill
from harness.ports import RANGE_SIZE, is_port_free
from harness.waiting import wait_until


@pytest.fixture
def temporary_root(tmp_path):
    path = tmp_path / "temporary"
    path.mkdir()
    return path


def start_demo(temporary_root, *flags, environment=None):
    environment = {"TMPDIR": temporary_root} | (environment or {})
    return start_waybill(temporary_root.parent / "demo", "demo", *flags, environment=environment)


def are_ports_free(base_port):
    return all(map(is_port_free, range(base_port, base_port + RANGE_SIZE - 1)))


def test_demo_verifies_every_event(temporary_root):
    with start_demo(temporary_root, "--duration=4", "--json") as demo:
        demo.wait_for_exit(0)
    result = json.loads(demo.read_stdout())
    assert f"Killed {result['killed_node']} " in demo.read_stderr()
    assert result["bench"]["verified_events"] == result["bench"]["acknowledged_events"] > 0
    assert list(temporary_root.iterdir()) == []


@pytest.mark.parametrize("phase_text", ["Starting", "events/s"])
def test_interrupted_demo_cleans_up(temporary_root, base_port, phase_text):
    with start_demo(temporary_root, "--duration=600", "--base-port", base_port) as demo:
        wait_until(lambda: phase_text in demo.read_stderr(), f"'{phase_text}' in the output")
        demo.process.send_signal(signal.SIGINT)
        demo.wait_for_exit(1)
    assert "interrupted" in demo.read_stderr()
    assert list(temporary_root.iterdir()) == []
    assert are_ports_free(base_port)


def test_failed_demo_cleans_up(temporary_root, base_port):
    environment = {"PATH": temporary_root}
    with start_demo(temporary_root, "--base-port", base_port, environment=environment) as demo:
        demo.wait_for_exit(1)
    assert "etcd" in demo.read_stderr().splitlines()[-1]
    assert list(temporary_root.iterdir()) == []


def test_killed_demo_leaves_no_process(temporary_root, base_port):
    with start_demo(temporary_root, "--duration=600", "--base-port", base_port) as demo:
        wait_until(lambda: "Sending" in demo.read_stderr(), "a running cluster")
    wait_until(lambda: are_ports_free(base_port), "the exit of every process")
