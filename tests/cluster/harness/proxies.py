"""Debian's HAProxy and nginx, in the foreground on loopback."""

import contextlib
import re
import time
from collections.abc import Iterator
from pathlib import Path

from harness.api import Api
from harness.commands import start_command
from harness.manual import read_code_blocks
from harness.relay import relay_connections
from harness.waiting import wait_until

HAPROXY_DEFAULTS = """
global
    maxconn 200
defaults
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
"""
NGINX_TEMPORARY_FILE_KINDS = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


def prepare_haproxy(path: Path, configuration: str) -> list[object]:
    path.write_text(HAPROXY_DEFAULTS + configuration)
    return ["/usr/sbin/haproxy", "-db", "-f", path]


def prepare_nginx(path: Path, configuration: str) -> list[object]:
    temporary_paths = "".join(f"{kind}_temp_path {kind};" for kind in NGINX_TEMPORARY_FILE_KINDS)
    path.write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}\n"
        f"http {{ access_log off; {temporary_paths}\n{configuration}\n}}"
    )
    return ["/usr/sbin/nginx", "-e", "stderr", "-p", path.parent, "-c", path]


@contextlib.contextmanager
def start_proxy(program: str, directory: Path, configuration: str) -> Iterator[None]:
    prepare = {"haproxy": prepare_haproxy, "nginx": prepare_nginx}[program]
    command_line = prepare(directory / f"{program}.conf", configuration)
    with start_command(directory / program, command_line) as proxy:
        try:
            yield
        finally:
            print(proxy.read_stderr()[-4000:])  # pytest shows it if the test failed.


@contextlib.contextmanager
def start_nginx_with_lost_reply(directory, port, first_url, second_url, delay_seconds=0):
    """Yield an Api for the manual's nginx, which loses first_url's first reply."""

    def drop_reply(_offset, _data):
        time.sleep(delay_seconds)

    with relay_connections(first_url, transform_reply=drop_reply) as relay_url:
        recipe = re.sub(r".*ssl_.*", "", read_code_blocks("load-balancers.md", "nginx"))
        recipe = recipe.replace("10.0.1.2:7400", relay_url.removeprefix("http://"))
        recipe = re.sub(
            r"10\.0\.\d\.2:7400", second_url.removeprefix("http://") + " backup", recipe
        )
        recipe = recipe.replace("443 ssl", f"127.0.0.1:{port}").replace("https:", "http:")
        recipe = recipe.replace("location /", "location /readyz { return 200; } location /")
        with start_proxy("nginx", directory, recipe):
            api = Api(f"http://127.0.0.1:{port}")
            wait_until(api.is_ready, "nginx")
            yield api
