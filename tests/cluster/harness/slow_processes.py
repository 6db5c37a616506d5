"""Slows the disk or the CPU of running processes."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import threading

DETACH_TIMEOUT_SECONDS = 5


@contextlib.contextmanager
def delay_syncs(pids, delay_us, path=None):
    """Delay the syncs of the processes, and of the children that they start later.

    With path, only the syncs of that file are delayed.
    """
    command_line = ["strace", "-fqq", "-o/dev/null", "--trace=fsync,fdatasync"]
    command_line += [f"--trace-path={path}"] if path else []
    command_line += [f"--inject=fsync,fdatasync:delay_exit={delay_us}"]
    with subprocess.Popen(command_line + [f"--attach={pid}" for pid in pids]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()
            # strace can deadlock if it detaches from a thread that waits for its vfork child.
            with contextlib.suppress(subprocess.TimeoutExpired):
                tracer.wait(DETACH_TIMEOUT_SECONDS)
            tracer.kill()


@contextlib.contextmanager
def limit_cpu(pids, share, period_seconds=0.1):
    """Let the processes run only for share of each period. The caller may update pids."""
    stop_event = threading.Event()

    def run_cycles():
        while not stop_event.is_set():
            cycle_pids = list(pids)
            for signal_number, fraction in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                for pid in cycle_pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal_number)
                stop_event.wait(fraction * period_seconds)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_cycles)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
