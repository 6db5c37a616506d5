"""Servers that are configured and started by hand, as on separate machines."""

import contextlib
import json
import re

import pytest

from harness.api import Api
from harness.commands import run_waybill, run_waybill_json, start_command, start_waybill
from harness.events import assert_stored_once, make_batch
from harness.ports import listen_on_port, reserve_ports
from harness.waiting import wait_until

NODE_NAMES = ["alpha", "beta", "gamma"]


@pytest.fixture
def addresses():
    """An iterator over free loopback addresses."""
    with reserve_ports() as base_port:
        yield (f"127.0.0.1:{port}" for port in range(base_port, base_port + 20))


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


def write_config(path, **values):
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
    return path


def build_node_flags(tmp_path, addresses):
    return [
        *("--name=alpha", "--rack=a", f"--data-dir={tmp_path / 'data'}"),
        *(f"{flag}={next(addresses)}" for flag in ("--coordinators", "--listen")),
    ]


def start_etcd(tmp_path, client_url, peer_url):
    return start_command(
        tmp_path / "etcd",
        [
            *("etcd", "--name=only", f"--data-dir={tmp_path / 'etcd'}"),
            *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
            *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
            f"--initial-cluster=only={peer_url}",
        ],
    )


def test_cluster_from_config_files(tmp_path, addresses, exit_stack):
    def start_server(role, name, **values):
        path = write_config(tmp_path / f"{name}.toml", name="overridden", rack=name, **values)
        arguments = (role, "--config", path, "--name", name)
        return exit_stack.enter_context(start_waybill(tmp_path / name, *arguments))

    # The order of the starts does not matter, so this is the least convenient one.
    coordinator_address, etcd_url = next(addresses), f"http://{next(addresses)}"
    servers, apis = [], []
    for name in NODE_NAMES:
        port = next(addresses).split(":")[1]
        apis.append(Api(f"http://localhost:{port}"))
        node = start_server(
            *("node", name),
            data_dir=str(tmp_path / name),
            coordinators=[coordinator_address],
            listen=next(addresses),
            http_listen=f"127.0.0.1:{port}",
            http_advertise=f"localhost:{port}",
            group_interval_ms=2.5,
            cache_mib=16,
        )
        servers.append(node)
    servers.append(
        start_server("coordinator", "delta", listen=coordinator_address, etcd=[etcd_url])
    )
    exit_stack.enter_context(start_etcd(tmp_path, etcd_url, f"http://{next(addresses)}"))
    init_path = write_config(
        tmp_path / "init.toml",
        coordinators=[coordinator_address],
        shards=2,
        nodes=[f"{name}:{name}" for name in NODE_NAMES],
    )
    shards = run_waybill_json("init", "--config", init_path)["shards"]
    assert [sorted(shard["nodes"]) for shard in shards] == [NODE_NAMES] * 2
    assert "already" in run_waybill("init", "--config", init_path, expected_exit_code=1).stderr

    wait_until(lambda: all(api.is_ready() for api in apis), "ready nodes")
    events = make_batch(100)
    apis[0].save_events(events)
    assert_stored_once(apis[1].export_events(), events)
    nodes = run_waybill_json("status", "--endpoint", apis[2].url)["nodes"]
    assert {node["http_url"] for node in nodes} == {api.url for api in apis}

    for name, server in zip([*NODE_NAMES, "delta"], servers, strict=True):
        server.process.terminate()
        server.wait_for_exit(0)
        assert server.read_stdout() == ""
        log_events = [json.loads(line) for line in server.read_stderr().splitlines()]
        assert re.fullmatch(r"\d{4}-\d\d-\d\dT[\d:.]+Z", log_events[0]["time"])
        assert log_events[0]["level"] == "info"
        assert log_events[0]["message"].startswith("starting ")
        assert "stopping on a signal" in [event["message"] for event in log_events]
        assert {event["process"] for event in log_events} == {name}


def test_busy_port_is_fatal(tmp_path, addresses):
    address = next(addresses)
    flags = [*build_node_flags(tmp_path, addresses), f"--http-listen={address}"]
    with listen_on_port(int(address.split(":")[1])):
        assert address in run_waybill("node", *flags, expected_exit_code=1).stderr


def test_unusable_data_directory_is_fatal(tmp_path, addresses):
    (tmp_path / "data").write_text("a regular file")
    flags = [*build_node_flags(tmp_path, addresses), f"--http-listen={next(addresses)}"]
    result = run_waybill("node", *flags, expected_exit_code=1)
    assert str(tmp_path / "data") in result.stderr.splitlines()[-1]


def test_wildcard_listener_needs_an_advertised_address(tmp_path, addresses):
    address = next(addresses).replace("127.0.0.1", "0.0.0.0")
    flags = [*build_node_flags(tmp_path, addresses), f"--http-listen={address}"]
    assert "--http-advertise" in run_waybill("node", *flags, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        ("data_directory = 'x'", "node.toml:2: unknown key 'data_directory'"),
        ("config = 'other.toml'", "node.toml:2: unknown key 'config'"),
        ("cache_mib = -1", "node.toml:2: --cache-mib: expected a number from 1"),
        ("rack = ['a', 'b']", "node.toml:2: --rack"),
        ("[section]", "node.toml:2: key 'section' must hold"),
        ("rack = ", "node.toml:2: "),
        ("", "--rack is required"),
    ],
)
def test_invalid_config_file(tmp_path, line, expected_text):
    path = tmp_path / "node.toml"
    path.write_text(f"name = 'alpha'\n{line}\n")
    assert expected_text in run_waybill("node", "--config", path, expected_exit_code=2).stderr


def test_unreadable_config_file_is_no_usage_error(tmp_path):
    # Offset 0 of the process's own memory is not mapped, so the read fails with EIO.
    result = run_waybill("node", "--config", "/proc/self/mem", expected_exit_code=1)
    assert "Input/output error" in result.stderr
    run_waybill("node", "--config", tmp_path / "absent.toml", expected_exit_code=2)


def test_init_times_out_without_a_coordinator(addresses):
    flags = (f"--coordinators={next(addresses)}", "--shards=1", "--nodes=a:1,b:2,c:3")
    result = run_waybill("init", *flags, "--timeout=0.2", expected_exit_code=1)
    assert "no coordinator confirmed" in result.stderr
