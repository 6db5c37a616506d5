"""A pytest plugin that assigns each test its tier, its timeout and its position in the run."""

import collections
import json
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_SAVED_DURATION_SECONDS = 15
GATE_TIMEOUT_SECONDS = 600
SOAK_TIMEOUT_SECONDS = 3600

durations_by_unit = collections.Counter()


def read_durations():
    return json.loads(DURATIONS_PATH.read_text())


def has_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


def get_unit_name(item):
    """Return the name of the tests that one worker runs together, so that they share a cluster."""
    return item.path.name if has_module_fixture(item) else f"{item.path.name}::{item.name}"


@pytest.hookimpl(tryfirst=True)  # The selection by -m and pytest-xdist read these marks.
def pytest_collection_modifyitems(items):
    for item in items:
        if item.get_closest_marker("xfail"):
            item.add_marker(pytest.mark.soak)
        is_soak = item.get_closest_marker("soak") is not None
        item.add_marker(
            pytest.mark.timeout(SOAK_TIMEOUT_SECONDS if is_soak else GATE_TIMEOUT_SECONDS)
        )
        if has_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(item.path.name))
        item.user_properties.append(("unit", get_unit_name(item)))
    durations = read_durations()
    items.sort(key=lambda item: -durations.get(get_unit_name(item), 0))


def pytest_runtest_logreport(report):
    durations_by_unit[dict(report.user_properties).get("unit")] += report.duration


def pytest_terminal_summary(config):
    if not config.getoption("--save-durations") or hasattr(config, "workerinput"):
        return
    durations = {
        name: round(seconds)
        for name, seconds in (read_durations() | durations_by_unit).items()
        if name is not None
        and seconds >= MIN_SAVED_DURATION_SECONDS
        and DURATIONS_PATH.with_name(name.partition("::")[0]).exists()
    }
    DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
