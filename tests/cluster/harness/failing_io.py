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

    def write_rule(self, call, error_number, pattern):
        """Replace the rule atomically, because an empty file would release every hung call."""
        temporary_path = self.rule_path.with_suffix(".tmp")
        temporary_path.write_text(f"{call} {error_number} {pattern}\n")
        temporary_path.replace(self.rule_path)

    def start_failures(self, call, error_name, pattern):
        self.write_rule(call, getattr(errno, error_name), pattern)

    def start_hanging(self, call, pattern):
        self.write_rule(call, 0, pattern)

    def stop_failures(self):
        self.rule_path.unlink()
