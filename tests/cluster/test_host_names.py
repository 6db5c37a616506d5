"""A cluster that is configured with a host name, which resolves slowly or to a dead address."""

import contextlib
import itertools

import pytest

from harness.commands import BINARY_PATH, build_environment, run_tool, start_command
from harness.etcd import send_request
from harness.events import assert_stored_once, decode_ndjson, encode_ndjson, make_batch
from harness.name_server import serve_names
from harness.network import enter_network_namespace
from harness.waiting import wait_until

HOST_NAME = "waybill.test"
# Resolvers sort the addresses by the prefix that they share with the source, 127.0.0.1.
DEAD_ADDRESS = "127.0.0.2"
LIVE_ADDRESS = "127.0.0.200"
ETCD_PORT, PEER_PORT, COORDINATOR_PORT, NODE_PORT, HTTP_PORT = range(7000, 7050, 10)
HOST_INDEXES = range(3)


def join_addresses(host, first_port):
    return ",".join(f"{host}:{first_port + index}" for index in HOST_INDEXES)


def build_server_arguments(directory, index):
    def build_address_flags(first_port, prefix=""):
        return [
            f"--{prefix}listen={LIVE_ADDRESS}:{first_port + index}",
            f"--{prefix}advertise={HOST_NAME}:{first_port + index}",
        ]

    return {
        # etcd itself connects to its peers, so they have IP addresses.
        "etcd": [
            *build_address_flags(ETCD_PORT),
            f"--data-dir={directory}/etcd-{index}",
            f"--peer-listen={LIVE_ADDRESS}:{PEER_PORT + index}",
            f"--members={join_addresses(LIVE_ADDRESS, PEER_PORT)}",
        ],
        "coordinator": [
            *build_address_flags(COORDINATOR_PORT),
            f"--rack=rack-{index}",
            f"--etcd={join_addresses(HOST_NAME, ETCD_PORT)}",
        ],
        "node": [
            *build_address_flags(NODE_PORT),
            *build_address_flags(HTTP_PORT, "http-"),
            f"--data-dir={directory}/node-{index}",
            f"--rack=rack-{index}",
            f"--coordinators={join_addresses(HOST_NAME, COORDINATOR_PORT)}",
        ],
    }


def wait_until_members_vote():
    # A learner refuses this linearizable read.
    urls = [f"http://{LIVE_ADDRESS}:{ETCD_PORT + index}" for index in HOST_INDEXES]
    wait_until(lambda: all(send_request(url, "get", "absent") for url in urls), "three etcd voters")


@pytest.mark.parametrize(
    ("addresses", "delay_seconds"),
    [([LIVE_ADDRESS], 3), ([DEAD_ADDRESS, LIVE_ADDRESS], 0)],
    ids=["slow lookup", "dead first address"],
)
def test_every_client_connects(tmp_path, addresses, delay_seconds):
    with (
        enter_network_namespace(),
        serve_names(tmp_path, addresses, delay_seconds) as command_prefix,
        contextlib.ExitStack() as servers,
    ):
        rule = f"type filter hook input priority 0; ip daddr {DEAD_ADDRESS} drop;"
        run_tool(
            "nft", "--file", "-", input_text=f"table ip dead {{ chain input {{ {rule} }}; }}\n"
        )
        program = [*command_prefix, BINARY_PATH]

        def start_server(role, index):
            flags = build_server_arguments(tmp_path, index)[role]
            command_line = [*program, role, f"--name={role}-{index}", *flags]
            return servers.enter_context(start_command(tmp_path / f"{role}-{index}", command_line))

        members = [start_server("etcd", index) for index in HOST_INDEXES]
        for role, index in itertools.product(("coordinator", "node"), HOST_INDEXES):
            start_server(role, index)

        environment = build_environment({"WAYBILL_ENDPOINT": f"http://{HOST_NAME}:{HTTP_PORT}"})
        run_tool(
            *(*program, "init", "--shards=1", "--timeout=120"),
            f"--coordinators={join_addresses(HOST_NAME, COORDINATOR_PORT)}",
            f"--nodes={','.join(f'node-{index}:rack-{index}' for index in HOST_INDEXES)}",
        )
        events = make_batch(100)
        run_tool(
            *(*program, "ingest", "-", "--format=ndjson", "--timeout=120"),
            input_text=encode_ndjson(events),
            env=environment,
        )
        exported = run_tool(*program, "export", "--consistency=strong", env=environment)
        assert_stored_once(decode_ndjson(exported), events)

        # A restarting member first compares its log with the leader's.
        wait_until_members_vote()
        members[0].process.terminate()
        members[0].process.wait()
        start_server("etcd", 0)
        wait_until_members_vote()
