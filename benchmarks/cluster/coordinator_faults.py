#!/usr/bin/env python3
"""Kills and pauses the appender, etcd's leader and both at once, then replaces each host.

The first host is replaced while it runs, the second after a kill and the third after a pause.
"""

import shutil
import signal
from collections.abc import Callable
from functools import partial

from harness.cluster import Cluster
from harness.etcd import EtcdMembers
from scenario import Step, create_parser, open_scenario


class CoordinatorHosts:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.members = EtcdMembers(cluster)
        self.target_names: list[str] = []
        self.host_count = len(self.members.list_names())

    def find_appender(self) -> str:
        [name] = [row["name"] for row in self.cluster.get_status()["coordinators"] if row["active"]]
        return str(name)

    def select_appender(self) -> None:
        self.target_names = [self.find_appender()]

    def select_leader(self) -> None:
        self.target_names = [self.members.find_leader()]

    def select_follower(self) -> None:
        self.target_names = [min(set(self.members.list_names()) - {self.members.find_leader()})]

    def select_host(self, coordinator_name: str | None = None) -> None:
        """Select a coordinator, by default the appender, and its member, which becomes leader."""
        coordinator_name = coordinator_name or self.find_appender()
        member_name = coordinator_name.replace("coordinator", "etcd")
        self.members.move_leader(member_name)
        self.target_names = [coordinator_name, member_name]

    def select_original_host(self) -> None:
        """Select a host that has not been replaced, the appender's if possible."""
        names = sorted(
            self.cluster.list_processes("coordinator").keys()
            & {"coordinator-0", "coordinator-1", "coordinator-2"}
        )
        appender_name = self.find_appender()
        self.select_host(appender_name if appender_name in names else names[0])

    def inject_fault(self, select_targets: Callable[[], None], signal_number: int) -> None:
        select_targets()
        self.cluster.send_signal(signal_number, *self.target_names)

    def resume_targets(self) -> None:
        self.cluster.send_signal(signal.SIGCONT, *self.target_names)
        self.cluster.bring_up()

    def restart_targets(self) -> None:
        self.cluster.bring_up()

    def restart_empty_member(self) -> None:
        shutil.rmtree(self.members.get_directory(self.target_names[0]))
        self.cluster.bring_up()

    def replace_host(self) -> None:
        new_name = f"coordinator-{self.host_count}"
        self.host_count += 1
        self.cluster.run_command("coordinator", "replace", self.target_names[0], new_name)


def plan_steps(hosts: CoordinatorHosts, duration: float) -> list[Step]:
    """Divide duration into equal intervals, each with a fault and, after a third, its end."""
    cases: list[tuple[str, Callable[[], None], int, str, Callable[[], None]]] = []
    targets: list[tuple[str, Callable[[], None]]] = [
        ("the appender", hosts.select_appender),
        ("etcd's leader", hosts.select_leader),
        ("the appender and etcd's leader", hosts.select_host),
    ]
    for target, select in targets:
        cases += [
            (f"kill {target}", select, signal.SIGKILL, "restart", hosts.restart_targets),
            (f"pause {target}", select, signal.SIGSTOP, "resume", hosts.resume_targets),
        ]
    select = hosts.select_follower
    cases += [
        ("pause an etcd follower", select, signal.SIGSTOP, "resume", hosts.resume_targets),
        ("kill an etcd follower", select, signal.SIGKILL, "erase it", hosts.restart_empty_member),
    ]
    for verb, signal_number in [("select", 0), ("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)]:
        select = hosts.select_original_host
        cases.append((f"{verb} a host", select, signal_number, "replace it", hosts.replace_host))

    interval_seconds = duration / (len(cases) + 1)
    steps = []
    for index, (fault, select, signal_number, recovery, end_fault) in enumerate(cases):
        start_seconds = (index + 0.25) * interval_seconds
        steps += [
            Step(start_seconds, fault, partial(hosts.inject_fault, select, signal_number)),
            Step(start_seconds + interval_seconds / 3, recovery, end_fault),
        ]
    return steps


def run_scenario() -> None:
    arguments = create_parser(__doc__).parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        steps = plan_steps(CoordinatorHosts(scenario.cluster), arguments.duration)
        scenario.report_result("coordinator faults", scenario.run_load(steps))


if __name__ == "__main__":
    run_scenario()
