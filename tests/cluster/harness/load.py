"""Background load whose every answer is checked."""

import concurrent.futures
import contextlib
import json
import os
import re
import threading

from harness.commands import start_waybill
from harness.credentials import get_credentials
from harness.waiting import TIMEOUT_SECONDS, wait_until

# The standard load of two shards from 16 cores up, and proportionally less on a smaller machine.
LOAD_SCALE = min(len(os.sched_getaffinity(0)), 16) / 16
EVENTS_PER_SECOND = round(20_833 * LOAD_SCALE)
LOOKUPS_PER_SECOND = round(1_250 * LOAD_SCALE)
BATCH_SIZE = 250
RUN_DURATION_SECONDS = 8
PROGRESS_PATTERN = re.compile(r"^ *(\d+) s +(\d+) events/s", re.MULTILINE)


class Load:
    """Consecutive runs of `waybill bench --verify`, so that a scenario may take any time."""

    def __init__(self, endpoints, output_directory):
        self.endpoints = endpoints
        self.output_directory = output_directory
        self.acknowledged_event_count = 0
        self.runs = []
        self.stop_event = threading.Event()
        self.future = None

    def run_until_stopped(self):
        while not self.stop_event.is_set():
            with start_waybill(
                self.output_directory / f"bench-{len(self.runs)}",
                *("bench", "--json", "--verify", "--no-discover"),
                f"--endpoint={','.join(self.endpoints)}",
                f"--duration={RUN_DURATION_SECONDS}",
                f"--events-per-second={EVENTS_PER_SECOND}",
                f"--lookups-per-second={LOOKUPS_PER_SECOND}",
                f"--batch-size={BATCH_SIZE}",
                f"--timeout={TIMEOUT_SECONDS}",
                environment=get_credentials(self.endpoints[0]).build_environment(),
            ) as run:
                self.runs.append(run)
                run.wait_for_exit()
            result = json.loads(run.read_stdout())
            assert result["successful"], result
            assert result["verified_events"] == result["acknowledged_events"] > 0, result
            self.acknowledged_event_count += result["acknowledged_events"]

    def count_active_seconds(self):
        """Count the seconds that acknowledged a write while their run still had load to send."""
        return sum(
            int(second) < RUN_DURATION_SECONDS - 1 and int(event_count) > 0
            for run in list(self.runs)
            for second, event_count in PROGRESS_PATTERN.findall(run.read_stderr())
        )

    def wait_for_acknowledgements(self):
        """Wait for a write that is acknowledged in a second which starts after this call."""
        expected_count = self.count_active_seconds() + 2

        def has_progressed():
            if self.future.done():
                self.future.result()
            return self.count_active_seconds() >= expected_count

        wait_until(has_progressed, "acknowledged writes")


@contextlib.contextmanager
def run_load(endpoints, output_directory):
    """Yield a running Load. On exit, fail if any request failed or any answer was wrong."""
    load = Load(endpoints, output_directory)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        load.future = executor.submit(load.run_until_stopped)
        try:
            load.wait_for_acknowledgements()
            yield load
        except BaseException:
            load.stop_event.set()
            for run in load.runs:
                run.process.kill()
            raise
        load.stop_event.set()
        load.future.result()
