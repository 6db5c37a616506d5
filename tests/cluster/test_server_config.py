"""The environment and the config files of the servers."""

import contextlib
import re

import pytest

from harness.commands import BINARY_PATH, REPOSITORY_ROOT, run_tool, run_waybill, start_waybill
from harness.network import enter_network_namespace
from harness.ports import listen_on_port
from harness.upgrades import start_previous_release
from harness.waiting import wait_until


def test_etcd_peers_ignore_proxy_variables(tmp_path):
    # Go never uses a proxy for a loopback address.
    hosts = {f"control-{number}": f"10.0.{number}.1" for number in (1, 2, 3)}
    with enter_network_namespace(), contextlib.ExitStack() as stack:
        run_tool("ip", "address", "add", "10.0.0.9/16", "dev", "lo")
        proxy = stack.enter_context(listen_on_port(3128))
        host_arguments = [f"{name}={host}" for name, host in hosts.items()]
        run_waybill("certs", "create", f"--ca-dir={tmp_path}/ca", "--coordinator", *host_arguments)
        environment = {"HTTPS_PROXY": "http://127.0.0.1:3128", "NO_PROXY": "", "no_proxy": ""}
        members = [
            stack.enter_context(
                start_waybill(
                    *(tmp_path / name, "etcd", f"--name={name}", f"--data-dir={tmp_path / name}"),
                    *(f"--tls-dir={tmp_path}/ca/hosts/{name}", f"--listen={host}:7403"),
                    f"--peer-listen={host}:7404",
                    "--members=" + ",".join(f"{peer}:7404" for peer in hosts.values()),
                    environment=environment,
                )
            )
            for name, host in hosts.items()
        ]
        # The first member commits the addition of a learner, which then needs its peer connection.
        wait_until(
            lambda: sum("established TCP streaming" in m.read_stderr() for m in members) >= 2,
            "the peer connections of two members",
        )
        assert all(member.is_running() for member in members), members[0].read_stderr()
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


@pytest.mark.parametrize(
    ("lines", "expected_text"),
    [
        ('listen = "127.0.0.1"', "127.0.0.1"),
        ('listen = "0.0.0.0:7401"\ninsecure = true', "advertise"),
    ],
    ids=["no_port", "wildcard"],
)
def test_unit_does_not_restart_a_node_with_an_invalid_value(tmp_path, lines, expected_text):
    unit_text = (REPOSITORY_ROOT / "packaging/systemd/waybill-node.service").read_text()
    [final_exit_codes] = re.findall(r"^RestartPreventExitStatus=(.*)$", unit_text, re.MULTILINE)
    config_path = tmp_path / "node.toml"
    config_path.write_text(
        f'name = "store-1"\nrack = "r1"\ndata_dir = "{tmp_path}/node"\n'
        f'coordinators = ["127.0.0.1:7402"]\n{lines}\n'
    )
    with enter_network_namespace():
        result = run_waybill("node", "--config", config_path, expected_exit_code=None)
    assert expected_text in result.stderr
    assert str(result.returncode) in final_exit_codes.split(), result.stderr


def test_upgrade_leaves_no_process_down_beside_an_unknown_config_key(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    expected_pids = new_cluster.get_pids()
    for line, expected_text in [("unknown_key = 1", "unknown_key"), ('advertise = "a"', "'a'")]:
        for role in ("etcd", "coordinator", "node"):
            (new_cluster.directory / f"{role}.toml").write_text(line)
        arguments = ("local", "upgrade", "--binary", BINARY_PATH)
        assert expected_text in new_cluster.run_command(*arguments, expected_exit_code=1).stderr
        assert new_cluster.get_pids() == expected_pids
