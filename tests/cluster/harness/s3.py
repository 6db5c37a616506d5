"""A SeaweedFS server on loopback, with static keys and without telemetry."""

import contextlib
import hashlib
import hmac
import http.client
import json
import secrets
import shutil
import time
import urllib.parse
import xml.etree.ElementTree as ElementTree
from pathlib import Path

import pytest

from harness.commands import REPOSITORY_ROOT, start_command
from harness.ports import reserve_ports
from harness.waiting import TIMEOUT_SECONDS, wait_until

# `./waybill test` installs it.
WEED_PATH = REPOSITORY_ROOT / "build/seaweedfs/bin/weed"
needs_s3 = pytest.mark.skipif(not WEED_PATH.exists(), reason=f"{WEED_PATH} is missing")

BUCKET = "backups"
REGION = "eu-west-1"
ACCESS_KEY_ID = "waybill-tests"


def write_credentials(path, secret_key, access_key_id=ACCESS_KEY_ID, extra_lines=""):
    path.write_text(
        f"[default]\naws_access_key_id = {access_key_id}\naws_secret_access_key = {secret_key}\n"
        + extra_lines
    )
    return path


def format_target(path, query):
    """Return the canonical form of Signature Version 4."""
    parameters = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
    return urllib.parse.quote(path) + ("?" + parameters if parameters else "")


class S3Server:
    def __init__(self, directory, port):
        self.port = port
        self.url = f"http://127.0.0.1:{port}"
        self.secret_key = secrets.token_hex(20)
        self.credentials_path = write_credentials(directory / "credentials", self.secret_key)

    def make_flags(self, url=None, credentials_path=None):
        return [
            f"--s3-endpoint={url or self.url}",
            f"--s3-region={REGION}",
            f"--s3-credentials-file={credentials_path or self.credentials_path}",
        ]

    def configure_nodes(self, cluster, url=None, credentials_path=None):
        """Write the node.toml of a cluster that has not started."""
        cluster.directory.mkdir(exist_ok=True)
        (cluster.directory / "node.toml").write_text(
            f's3_endpoint = "{url or self.url}"\ns3_region = "{REGION}"\n'
            f's3_credentials_file = "{credentials_path or self.credentials_path}"\n'
        )

    def compute_signature(self, method, target, headers):
        """headers are the signed ones, with lowercase names."""
        path, _, query = target.partition("?")
        names, request_time = sorted(headers), headers["x-amz-date"]
        lines = [method, path, query, *(f"{name}:{headers[name]}" for name in names), ""]
        request = "\n".join([*lines, ";".join(names), headers["x-amz-content-sha256"]])
        scope = f"{request_time[:8]}/{REGION}/s3/aws4_request"
        request_hash = hashlib.sha256(request.encode()).hexdigest()
        digest = f"AWS4{self.secret_key}".encode()
        for text in *scope.split("/"), f"AWS4-HMAC-SHA256\n{request_time}\n{scope}\n{request_hash}":
            digest = hmac.digest(digest, text.encode(), "sha256")
        return (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, "
            f"SignedHeaders={';'.join(names)}, Signature={digest.hex()}"
        )

    def send_request(self, method, path, query=None, body=b"", headers=None):
        """Return the status, the headers and the body."""
        target = format_target(path, query or {})
        headers = (headers or {}) | {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": hashlib.sha256(body).hexdigest(),
            "x-amz-date": time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
        }
        headers["authorization"] = self.compute_signature(method, target, headers)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()

    def call_bucket(self, method, key="", query=None, body=b""):
        path = f"/{BUCKET}/{key}" if key else f"/{BUCKET}"
        status, _, response_body = self.send_request(method, path, query, body)
        assert status in (200, 204), response_body
        return response_body

    def list_keys(self, prefix):
        page = self.call_bucket("GET", query={"list-type": "2", "prefix": prefix})
        assert b"<IsTruncated>false" in page
        return [key.text for key in ElementTree.fromstring(page).iterfind(".//{*}Key")]

    def list_uploads(self, prefix):
        page = self.call_bucket("GET", query={"uploads": "", "prefix": prefix})
        return [key.text for key in ElementTree.fromstring(page).iterfind("{*}Upload/{*}Key")]

    def upload_directory(self, directory, prefix):
        for path in filter(lambda path: path.is_file(), directory.rglob("*")):
            self.call_bucket(
                "PUT", f"{prefix}/{path.relative_to(directory)}", {}, path.read_bytes()
            )

    def download_directory(self, prefix, directory):
        for key in self.list_keys(prefix + "/"):
            path = directory / key.removeprefix(prefix + "/")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.call_bucket("GET", key))

    def try_to_create_bucket(self):
        with contextlib.suppress(OSError):
            self.send_request("PUT", f"/{BUCKET}")
            return self.send_request("PUT", f"/{BUCKET}/probe", body=b"probe")[0] == 200
        return False


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield an S3Server that has BUCKET."""
    (directory / "data").mkdir(parents=True)
    with reserve_ports() as base_port:
        server = S3Server(directory, base_port)
        keys = {"accessKey": ACCESS_KEY_ID, "secretKey": server.secret_key}
        identity = {"name": "tests", "credentials": [keys], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        flags = ["-ip=127.0.0.1", "-master.telemetry=false", "-dir=data", "-s3"]
        flags += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]
        flags += ["-filer.localSocket=filer.sock", "-volume.max=64", "-volume.minFreeSpace=0"]
        socket_paths = []  # No flag moves them.
        for index, name in enumerate(["s3", "master", "volume", "filer"]):
            port = base_port + 2 * index
            flags += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
            socket_paths.append(Path(f"/tmp/seaweedfs-{name}-grpc-{port + 1}.sock"))
        command_line = ["env", f"--chdir={directory}", WEED_PATH, "server", *flags]
        try:
            with start_command(directory / "weed", command_line) as command:

                def is_ready():
                    assert command.is_running(), command.read_stderr()
                    return server.try_to_create_bucket()

                wait_until(is_ready, "the S3 server")
                yield server
        finally:
            for path in socket_paths:
                path.unlink(missing_ok=True)
            shutil.rmtree(directory / "data", ignore_errors=True)
