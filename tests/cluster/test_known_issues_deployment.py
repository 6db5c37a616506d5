"""Open bugs of the services and of their monitoring. See docs/known-issues.md."""

import contextlib
import re
import shutil
import time

import pytest

from harness.commands import REPOSITORY_ROOT, run_tool, run_waybill, start_waybill
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.network import enter_network_namespace
from harness.operations import add_node, forget_node
from harness.ports import listen_on_port
from harness.prometheus import start_prometheus
from harness.waiting import wait_until

# The load and the disk of the test machine can raise these at any time.
UNRELATED_ALERT_PATTERN = re.compile("Slow|Delayed|DiskSpace|MergesFailing")


@mark_known_issue("etcd inherits the proxy variables, and applies them to its peers")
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
        proxy.settimeout(30)
        request = b""
        with contextlib.suppress(TimeoutError), proxy.accept()[0] as connection:
            request = connection.recv(4096)
        assert all(member.is_running() for member in members), members[0].read_stderr()
        with expect_known_issue():
            assert not request.startswith(b"CONNECT 10.0.")


@mark_known_issue("values that are checked after parsing exit with status 1, which is restarted")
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
    with expect_known_issue():
        assert str(result.returncode) in final_exit_codes.split(), result.stderr


@mark_known_issue("Prometheus keeps the last target list, and no rule compares it with the nodes")
def test_unscraped_node_raises_an_alert(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--secure", "--spare-nodes=1")
    (tmp_path / "waybill-key").write_text(cluster.create_key("read")["key"] + "\n")
    shutil.copy(cluster.ca_path, tmp_path / "waybill-ca.pem")
    with start_prometheus(tmp_path, [cluster.get_api("node-3").url] * 3) as prometheus:

        def list_scraped_nodes():
            series = prometheus.run_query('up{scope="node"} == 1')
            return {labels["instance"] for labels, _ in series}

        def list_alert_names():
            names = {alert["labels"]["alertname"] for alert in prometheus.list_alerts()}
            return {name for name in names if not UNRELATED_ALERT_PATTERN.search(name)}

        wait_until(lambda: len(list_scraped_nodes()) == 4, "the first scrapes")
        forget_node(cluster, "node-3")
        cluster.run_command("local", "stop", "node-3")
        new_name = add_node(cluster)
        prometheus.wait_for_value(f'max(waybill_cluster_node_up{{node="{new_name}"}})', 1)
        time.sleep(10)  # Several intervals of discovery and of rule evaluation.
        with expect_known_issue():
            assert new_name in list_scraped_nodes() or list_alert_names()
