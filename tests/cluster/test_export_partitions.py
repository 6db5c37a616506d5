"""Partitioned and compressed exports."""

import contextlib
import gzip
import http.client
import json
import random
import subprocess

import pytest

from harness.events import make_event


@pytest.fixture
def api(cluster):
    api = cluster.get_api(cluster.list_replica_nodes(0)[0])
    rng = random.Random(1)
    # Each shard has several pages, which hardly compress.
    for time in range(4):
        api.save_events(
            [
                make_event(f"S{number}", time, note=rng.randbytes(500).hex())
                for number in range(2000)
            ]
        )
    return api


def fetch_export(api, parameters="", headers=None):
    address = api.url.removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        target = f"/v1/export?consistency=strong&{parameters}"
        connection.request("GET", target, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.getheader("Content-Encoding"), response.read()


def test_partitions_have_each_event_once(cluster, api):
    _, _, expected_body = fetch_export(api)
    assert expected_body.count(b"\n") == 8000
    for count in (1, 2, 7):
        bodies = [fetch_export(api, f"partition={index}/{count}")[2] for index in range(count)]
        assert b"".join(bodies) == expected_body
        assert all(body.count(b"\n") > 4000 / count for body in bodies)
    result = cluster.run_command("export", "--partition=3/7", "--consistency=strong")
    assert result.stdout.encode() == bodies[3]

    shipment_id = json.loads(bodies[3].splitlines()[0])["shipment_id"]
    cursor = f"e2{0:048x}{shipment_id.encode().hex()}"
    assert fetch_export(api, f"partition=3/7&cursor={cursor}")[2] == bodies[3]
    for partition in (f"2/7&cursor={cursor}", "7/7", "1", "-1/2", "0/0", "0/65537", "a/b", ""):
        status, _, body = fetch_export(api, f"partition={partition}")
        assert status == 400
        assert b"partition" in body


def decompress_zstd(body):
    return subprocess.run(["zstd", "-dc"], input=body, stdout=subprocess.PIPE, check=True).stdout


def test_compressed_export_equals_the_plain_one(api):
    _, _, expected_body = fetch_export(api)
    decoders = {"zstd": decompress_zstd, "gzip": gzip.decompress, None: bytes}
    for header, expected_encoding in (
        ("zstd", "zstd"),
        ("GZIP, deflate", "gzip"),
        ("gzip, br, zstd", "zstd"),
        ("zstd;q=0.1, gzip;q=0.5", "gzip"),
        ("gzip;q=0, br", None),
        ("identity, gzip;q=0.5", None),
    ):
        headers = {"Accept-Encoding": header}
        _, encoding, body = fetch_export(api, headers=headers)
        assert encoding == expected_encoding
        decode = decoders[encoding]
        assert decode(body) == expected_body
        assert decode(fetch_export(api, "to=2000-01-01T00:00:00Z", headers)[2]) == b""
        body = decode(fetch_export(api, headers=headers | {"Waybill-Progress": "1"})[2])
        assert body.replace(b"\t", b"") == expected_body + b"\r"
