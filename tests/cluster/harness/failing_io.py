"""Makes the system calls of servers fail or hang."""

import errno

from harness.commands import REPOSITORY_ROOT

LIBRARY_PATH = REPOSITORY_ROOT / "build/libwaybill_failing_io.so"


class FailingIo:
    """Controls tests/failing_io in the processes that have its environment."""

    def __init__(self, rule_path):
        assert LIBRARY_PATH.exists()
        self.rule_path = rule_path
        self.environment = {"LD_PRELOAD": LIBRARY_PATH, "WAYBILL_FAILING_IO": rule_path}

    def start_failures(self, call, error_name, pattern):
        self.rule_path.write_text(f"{call} {getattr(errno, error_name)} {pattern}\n")

    def start_hanging(self, call, pattern):
        self.rule_path.write_text(f"{call} 0 {pattern}\n")

    def stop_failures(self):
        self.rule_path.unlink()
