"""Runs Debian's Prometheus with the shipped rules, and parses the text format."""

import contextlib
import re

import yaml

from harness.api import Api
from harness.commands import REPOSITORY_ROOT, start_command
from harness.ports import reserve_ports
from harness.waiting import wait_until

CONFIG_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"
SAMPLE_PATTERN = re.compile(r"(\w+)(?:\{(.*)\})? (\S+)")
LABEL_PATTERN = re.compile(r'(\w+)="((?:[^"\\]|\\.)*)"')


def load_yaml(name):
    return yaml.safe_load((CONFIG_DIRECTORY / name).read_text())


def list_alert_rules():
    return [rule for group in load_yaml("alerts.yml")["groups"] for rule in group["rules"]]


def sum_samples(text, name, **expected_labels):
    """Return the sum of the series of name that have expected_labels. One must exist."""
    values = []
    for line in text.splitlines():
        if line.startswith("#"):
            continue
        sample_name, label_text, value = SAMPLE_PATTERN.fullmatch(line).groups()
        labels = dict(LABEL_PATTERN.findall(label_text or ""))
        if sample_name == name and expected_labels.items() <= labels.items():
            values.append(float(value))
    assert values, f"no series {name} has the labels {expected_labels}"
    return sum(values)


class Prometheus:
    def __init__(self, url):
        self.api = Api(url)

    def get_data(self, path, **parameters):
        return self.api.send_request("GET", f"/api/v1/{path}", **parameters).parse_json()["data"]

    def run_query(self, expression):
        """Return the labels and the value of each series."""
        results = self.get_data("query", query=expression)["result"]
        return [(result["metric"], float(result["value"][1])) for result in results]

    def wait_for_value(self, expression, expected_value):
        wait_until(
            lambda: [value for _, value in self.run_query(expression)] == [expected_value],
            f"{expression} == {expected_value}",
        )

    def list_alerts(self, name=None):
        """Return the pending and the firing alerts."""
        alerts = self.get_data("alerts")["alerts"]
        return [alert for alert in alerts if name in (None, alert["labels"]["alertname"])]


@contextlib.contextmanager
def start_prometheus(directory, node_urls):
    """Run the example configuration with node_urls, at an interval of one second. directory has
    the key and the certificate that the example names."""
    config = load_yaml("prometheus.yml")
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["rule_files"] = [str(CONFIG_DIRECTORY / name) for name in config["rule_files"]]
    [job] = config["scrape_configs"]
    for discovery, url in zip(job["http_sd_configs"], node_urls, strict=True):
        discovery["url"] = re.sub(r"https://[^/]+", url, discovery["url"])
        discovery["refresh_interval"] = "1s"
    config_path = directory / "prometheus.yml"
    config_path.write_text(yaml.safe_dump(config))
    with reserve_ports() as port:
        command_line = [
            *("prometheus", f"--config.file={config_path}"),
            *(f"--storage.tsdb.path={directory}/data", f"--web.listen-address=127.0.0.1:{port}"),
        ]
        with start_command(directory / "prometheus", command_line) as command:
            prometheus = Prometheus(f"http://127.0.0.1:{port}")
            wait_until(
                lambda: not command.is_running() or prometheus.api.check_probe("/-/ready"),
                "Prometheus",
            )
            assert command.is_running(), command.read_stderr()
            yield prometheus
