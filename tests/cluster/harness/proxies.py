"""Debian's HAProxy and nginx, in the foreground on loopback."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from harness.commands import start_command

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
