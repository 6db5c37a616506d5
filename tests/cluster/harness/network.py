"""Network faults between the processes of a cluster, in a private network namespace.

All processes share one loopback address. The server of a connection is known by its port. The
client is known by the group id of its socket, because each process runs with a group id of its own.
"""

import contextlib
import ctypes
import os
import re
import shutil
import subprocess
import sys
import urllib.parse
from pathlib import Path

import pytest

from harness import packet_delay
from harness.cluster import Cluster, reserve_cluster

CLONE_NEWNET = 0x40000000
NAMESPACE_PATH = "/proc/thread-self/ns/net"
FIRST_GROUP_ID = 61_000
CLIENT_NAME = "client"  # Stands for the test process and its commands in a list of process names.
PAYLOAD_MATCH = "tcp flags & psh == psh"  # Handshakes and bare acknowledgements do not match.

LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def enter_network_namespace():
    """Move this thread, and the threads and processes that it starts, to a new namespace.

    Yield the inode number of the namespace. Skip the test if it cannot be created.
    """
    if missing_tools := [name for name in ("ip", "nft", "ss") if not shutil.which(name)]:
        pytest.skip(f"network faults need {missing_tools}, from iproute2 and nftables")
    with open(NAMESPACE_PATH) as original_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            reason = os.strerror(ctypes.get_errno())
            pytest.skip(f"network faults need root; unshare(CLONE_NEWNET) failed: {reason}")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield os.stat(NAMESPACE_PATH).st_ino
        finally:
            if LIBC.setns(original_namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "setns cannot restore the network namespace")


def format_set(values):
    return "{ " + ", ".join(map(str, sorted(values))) + " }"


class Network:
    """Each fault is a context manager that takes lists of process names. Faults may overlap."""

    def __init__(self, namespace_inode, cluster):
        self.namespace_inode = namespace_inode
        self.cluster = cluster
        self.marks = {CLIENT_NAME: 0}  # The conntrack mark of the connections that each one opens.
        self.ports = {CLIENT_NAME: []}
        for name, process in cluster.list_processes().items():
            self.marks[name] = FIRST_GROUP_ID + len(self.marks)
            addresses = [f"//{process['rpc_address']}", process["http_url"] or ""]
            self.ports[name] = [port for url in addresses if (port := get_port(url))]
        self.fault_rules = []
        self.delay_count = 0
        self.apply_rules()

    def run_tool(self, *command_line, input_text=None):
        assert os.stat(NAMESPACE_PATH).st_ino == self.namespace_inode, (
            f"refusing to run {command_line[0]} outside the network namespace of the test"
        )
        result = subprocess.run(command_line, input=input_text, capture_output=True, text=True)
        assert result.returncode == 0, f"{command_line} failed: {result.stderr}\n{input_text}"
        return result.stdout

    def apply_rules(self):
        """Replace the table in one transaction."""
        # Dropping on input, unlike on output, gives the sender no error.
        lines = [
            "add table ip faults",
            "flush table ip faults",
            "add chain ip faults output { type filter hook output priority 0; }",
            "add chain ip faults input { type filter hook input priority 0; }",
            *(
                f"add rule ip faults output ct state new meta skgid {mark} ct mark set {mark}"
                for name, mark in self.marks.items()
                if name != CLIENT_NAME
            ),
            *(f"add rule ip faults input {rule}" for rule in self.fault_rules),
        ]
        self.run_tool("nft", "--file", "-", input_text="\n".join(lines) + "\n")

    def build_matches(self, client_names, server_names, direction):
        """Match the "original" or "reply" packets of connections from clients to servers."""
        ports = {port for name in server_names for port in self.ports[name]}
        marks = {self.marks[name] for name in client_names}
        if not ports or not marks:
            return []
        port_field = "dport" if direction == "original" else "sport"
        return [
            f"ct direction {direction} ct mark {format_set(marks)} "
            f"tcp {port_field} {format_set(ports)}"
        ]

    def build_one_way_matches(self, sender_names, receiver_names):
        return self.build_matches(sender_names, receiver_names, "original") + self.build_matches(
            receiver_names, sender_names, "reply"
        )

    @contextlib.contextmanager
    def drop_packets(self, matches, condition=""):
        rules = [f"{match} {condition} drop" for match in matches]
        self.fault_rules += rules
        try:
            self.apply_rules()
            yield
        finally:
            for rule in rules:
                self.fault_rules.remove(rule)
            self.apply_rules()

    def partition_two_way(self, first_names, second_names):
        return self.drop_packets(
            self.build_one_way_matches(first_names, second_names)
            + self.build_one_way_matches(second_names, first_names)
        )

    def partition_one_way(self, sender_names, receiver_names):
        """Drop every packet from senders to receivers, including TCP acknowledgements."""
        return self.drop_packets(self.build_one_way_matches(sender_names, receiver_names))

    def block_connections(self, client_names, server_names):
        """Cut the connections that clients open to servers, but not those that servers open."""
        return self.drop_packets(self.build_matches(client_names, server_names, "original"))

    def drop_replies(self, server_names, client_names):
        """Deliver requests but no reply. TCP resends the replies later unless it is reset."""
        matches = self.build_matches(client_names, server_names, "reply")
        return self.drop_packets(matches, PAYLOAD_MATCH)

    def lose_packets(self, sender_names, receiver_names, loss_percent):
        matches = self.build_one_way_matches(sender_names, receiver_names)
        return self.drop_packets(matches, f"numgen random mod 100 < {loss_percent}")

    def limit_bandwidth(self, sender_names, receiver_names, kib_per_second):
        matches = self.build_one_way_matches(sender_names, receiver_names)
        limit = f"limit rate over {kib_per_second} kbytes/second burst 64 kbytes"
        return self.drop_packets(matches, limit)

    @contextlib.contextmanager
    def delay_packets(self, sender_names, receiver_names, delay_seconds):
        """Divert packets through a TUN device. If several delays match, the last one applies."""
        self.delay_count += 1
        mark, name = self.delay_count, f"delay{self.delay_count}"
        lines = [
            f"add table netdev {name}",
            f"add chain netdev {name} input {{ type filter hook ingress device lo priority 0; }}",
            f"add rule netdev {name} input meta mark {mark} fwd to {name}",
            f"add table ip {name}",
            f"add chain ip {name} output {{ type filter hook output priority {mark}; }}",
            *(
                f"add rule ip {name} output {match} meta mark set {mark}"
                for match in self.build_one_way_matches(sender_names, receiver_names)
            ),
        ]
        self.run_tool("ip", "tuntap", "add", name, "mode", "tun")
        self.run_tool("ip", "link", "set", name, "up", "mtu", "65535", "txqueuelen", "10000")
        for setting, value in {
            "route_localnet": "1",
            "accept_local": "1",
            "rp_filter": "0",
        }.items():
            for device_name in ("all", name):
                Path(f"/proc/sys/net/ipv4/conf/{device_name}/{setting}").write_text(value)
        command_line = [sys.executable, "-I", packet_delay.__file__, name, str(delay_seconds)]
        with subprocess.Popen(command_line, stdout=subprocess.PIPE) as relay:
            try:
                assert relay.stdout.readline(), f"the relay of {name} did not start"
                self.run_tool("nft", "--file", "-", input_text="\n".join(lines) + "\n")
                yield
            finally:
                relay.terminate()
                self.run_tool("nft", "delete", "table", "ip", name)

    def reset_connections(self, *names):
        """Abort every established connection of the processes, and return how many there were."""
        # The flag --processes would scan the descriptors of every process of the machine.
        pids = self.cluster.get_pids()
        inodes = {inode for name in pids.keys() & names for inode in list_socket_inodes(pids[name])}
        listing = self.run_tool("ss", "--no-header", "--extended", "-tn", "state", "established")
        filters = [
            "( sport = :{} and dport = :{} )".format(*re.findall(r"[\d\]]:(\d+)\s", line))
            for line in listing.splitlines()
            if not inodes.isdisjoint(re.findall(r" ino:(\d+)", line))
        ]
        if filters:
            self.run_tool("ss", "--kill", "-tn", " or ".join(filters))
        return len(filters)


def list_socket_inodes(pid):
    inodes = []
    for descriptor_path in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(FileNotFoundError):  # The process has closed it.
            inodes += re.findall(r"^socket:\[(\d+)]", os.readlink(descriptor_path))
    return inodes


def get_port(url):
    return urllib.parse.urlsplit(url).port


class IsolatedCluster(Cluster):
    """A cluster whose `network` can tell the connections of its processes apart."""

    network = None

    def create_network(self, namespace_inode):
        """Restart a running cluster, whose processes share a group id, with one for each."""
        self.run_command("local", "down")
        self.network = Network(namespace_inode, self)
        self.bring_up()

    def bring_up(self, *flags, **options):
        if self.network is not None:
            self.start_processes(*reversed(self.list_processes()))
        return super().bring_up(*flags, **options)

    def start_processes(self, *names):
        for name in names:
            self.run_command("local", "start", name, group_id=self.network.marks[name])


@contextlib.contextmanager
def start_isolated_cluster(directory, shard_count, *up_flags):
    """Yield a running IsolatedCluster."""
    with (
        enter_network_namespace() as namespace_inode,
        reserve_cluster(directory, IsolatedCluster) as cluster,
    ):
        cluster.bring_up("--shards", shard_count, *up_flags)
        cluster.create_network(namespace_inode)
        yield cluster
