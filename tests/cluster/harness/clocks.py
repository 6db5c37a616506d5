"""Processes with a wrong wall clock."""

from harness.commands import BINARY_PATH

# It puts a process 400 days ahead.
WRONG_CLOCK_PATH = BINARY_PATH.with_name("libwaybill_wrong_clock.so")


def restart_with_wrong_clocks(cluster, *names):
    cluster.kill_processes(*names)
    cluster.run_command("local", "start", *names, environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    cluster.wait_until_healthy()
