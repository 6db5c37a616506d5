"""Runs the manual's steps for separate machines, each an address in a private network namespace."""

import contextlib
import re
import shutil
import subprocess
import textwrap

from harness.commands import (
    BINARY_PATH,
    REPOSITORY_ROOT,
    build_environment,
    run_tool,
    start_waybill,
)
from harness.events import assert_stored_once, decode_ndjson, encode_ndjson, make_batch
from harness.network import enter_network_namespace

RACK_NUMBERS = (1, 2, 3)


def read_code_blocks(language):
    manual = (REPOSITORY_ROOT / "docs/security.md").read_text()
    section = manual.split("## A secured cluster on separate machines\n")[1].split("\n## ")[0]
    return [
        textwrap.dedent(text) for text in re.findall(rf"```{language}\n(.*?)```", section, re.S)
    ]


def run_script(script, directory, input_text=""):
    return run_tool(
        *("bash", "-euc", f'waybill() {{ "$BINARY" "$@"; }}\n{script}'),
        input_text=input_text,
        cwd=directory,
        env=build_environment({"BINARY": BINARY_PATH}),
    )


def install_host(directory, role, config, rack_number):
    """Return the path of config as changed for that rack, with a root directory for the host."""
    config = re.sub(r'^((?:name|rack) = "\D+)1"', rf'\g<1>{rack_number}"', config, flags=re.M)
    config = config.replace('listen = "10.0.1.', f'listen = "10.0.{rack_number}.')
    [name] = re.findall(r'^name = "(.*)"', config, re.M)
    root = directory / name
    shutil.copytree(directory / "ca/hosts" / name, root / "etc/waybill/tls", dirs_exist_ok=True)
    path = root / f"{role}.toml"
    path.write_text(config.replace('_dir = "/', f'_dir = "{root}/'))
    return path


def test_steps_of_the_manual(tmp_path):
    create_script, install_script, *other_scripts = read_code_blocks("sh")
    assert "/etc/waybill/tls" in install_script  # install_host does this below the host's root.
    configs = dict(zip(("etcd", "coordinator", "node"), read_code_blocks("toml"), strict=True))
    with enter_network_namespace(), contextlib.ExitStack() as servers:
        # Every address of the subnet is then local, and connections come from another than the
        # one in the client's certificate.
        subprocess.run(["ip", "address", "add", "10.0.0.9/16", "dev", "lo"], check=True)
        run_script(create_script, tmp_path)
        for role, config in configs.items():
            for rack_number in RACK_NUMBERS:
                path = install_host(tmp_path, role, config, rack_number)
                servers.enter_context(start_waybill(path, role, "--config", path))

        events = make_batch(100)
        check_script = (
            "waybill ingest - --format ndjson\nwaybill export --consistency strong >events"
        )
        run_script("\n".join([*other_scripts, check_script]), tmp_path, encode_ndjson(events))
        assert_stored_once(decode_ndjson((tmp_path / "events").read_text()), events)
    for path in tmp_path.glob("*/var"):
        shutil.rmtree(path)
