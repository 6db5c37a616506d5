"""The Debian package. It is unpacked, not installed; packaging/check-installation does that."""

import re
import shutil
import subprocess

from harness.commands import BINARY_PATH, REPOSITORY_ROOT

SERVER_NAMES = ["node", "coordinator", "etcd"]
# In tenths of the exposure that `systemd-analyze security` rates from 0 to 10.
MAX_EXPOSURE = 20


def run_program(*arguments, expected_exit_code=0, **options):
    """Return the standard output and the standard error."""
    result = subprocess.run(
        arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )
    assert result.returncode == expected_exit_code, result.stdout
    return result.stdout


def check_contents(root):
    documents = root / "usr/share/doc/waybill"
    for path in (REPOSITORY_ROOT / "docs").rglob("*.*"):
        assert (documents / path.relative_to(REPOSITORY_ROOT)).read_bytes() == path.read_bytes()
    for name in (
        "man/man1/waybill.1.gz",
        "bash-completion/completions/waybill",
        "zsh/vendor-completions/_waybill",
        "fish/vendor_completions.d/waybill.fish",
        "waybill/prometheus/alerts.yml",
        "waybill/prometheus/alerts_test.yml",
        "waybill/clients/python/src/waybill/__init__.py",
        "doc/waybill/changelog.gz",
    ):
        assert (root / "usr/share" / name).stat().st_size > 0
    assert ".symtab" not in run_program("readelf", "--sections", root / "usr/bin/waybill")


def check_dependencies(root):
    [dependencies] = re.findall(r"^Depends: (.*)", (root / "DEBIAN/control").read_text(), re.M)
    package_names = {dependency.split()[0] for dependency in dependencies.split(", ")}
    dynamic_section = run_program("readelf", "--dynamic", root / "usr/bin/waybill")
    patterns = [f"*-linux-gnu/{name}" for name in re.findall(r"NEEDED.*\[(.*)]", dynamic_section)]
    owners = run_program("dpkg-query", "--search", *patterns).splitlines()
    for name in {line.split(":")[0] for line in owners} | {"etcd-server", "tzdata"}:
        # A library may ask for a virtual package.
        provided_names = run_program("dpkg-query", "--show", "--showformat=${Provides}", name)
        assert package_names & {name, *provided_names.replace(",", " ").split()}, name


def check_maintainer_scripts(root):
    for name in ("preinst", "postinst", "prerm", "postrm"):
        path = root / "DEBIAN" / name
        script = re.sub(r"#.*", "", path.read_text()) if path.exists() else ""
        assert not re.search(r"\b(start|restart|rm|userdel|deluser)\b", script), script
        assert ("stop" in script) is (name == "prerm")
    assert not (root / "var").exists()


def check_units(root, working_directory):
    directory = shutil.copytree(root / "lib/systemd/system", working_directory / "units")
    paths = [directory / f"waybill-{name}.service" for name in SERVER_NAMES]
    for path in paths:
        path.write_text(path.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert run_program("systemd-analyze", "verify", "--man=no", *paths) == ""
    run_program(
        "systemd-analyze", "security", "--offline=yes", f"--threshold={MAX_EXPOSURE}", *paths
    )


def check_scope(root):
    """The package's settings apply to its own units, and to no other, such as waybill-backup."""
    unit_names = [f"waybill-{name}.service" for name in SERVER_NAMES]
    entry_names = {path.name for path in (root / "lib/systemd/system").iterdir()}
    assert entry_names == {name + suffix for name in unit_names for suffix in ("", ".d")}
    script = (
        "do shift; for my $name (@ARGV) "
        "{ say $name if grep { $name =~ $_ } keys %{$nrconf{override_rc}} }"
    )
    path = root / "etc/needrestart/conf.d/waybill.conf"
    other_names = ["waybill-backup.service", "waybill-node-exporter.service"]
    assert run_program("perl", "-E", script, path, *unit_names, *other_names).split() == unit_names


def check_restart_policy(root):
    """Status 2 is an error in the configuration."""
    for name in SERVER_NAMES:
        unit_path = root / f"lib/systemd/system/waybill-{name}.service"
        paths = [unit_path, *unit_path.with_suffix(".service.d").iterdir()]
        text = "".join(path.read_text() for path in paths)
        assert re.findall(r"^Restart=(.*)", text, re.M) == ["always"]
        final_statuses = re.findall(r"^RestartPreventExitStatus=(.*)", text, re.M)
        assert final_statuses == ["2"]


def check_examples(root, working_directory):
    """A missing TLS directory ends each server after it has validated its keys, and no earlier."""
    tls_directory = working_directory / "missing"
    for name in SERVER_NAMES:
        path = root / f"usr/share/doc/waybill/examples/{name}.toml"
        arguments = (name, f"--config={path}", f"--tls-dir={tls_directory}")
        output = run_program(root / "usr/bin/waybill", *arguments, expected_exit_code=1)
        assert f"cannot open {tls_directory}/" in output


def test_package(tmp_path):
    script_path = REPOSITORY_ROOT / "packaging/build-package"
    package_path = run_program(script_path, BINARY_PATH, tmp_path).strip()
    root = tmp_path / "root"
    run_program("dpkg-deb", "--raw-extract", package_path, root)
    check_contents(root)
    check_dependencies(root)
    check_maintainer_scripts(root)
    check_units(root, tmp_path)
    check_scope(root)
    check_restart_policy(root)
    check_examples(root, tmp_path)
    run_program("lintian", "--fail-on=error,warning", package_path)
