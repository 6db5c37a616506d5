"""Open bugs of the client commands and the proxy recipes. The README lists them."""

import os
import re
import time
import urllib.parse

import pytest

from harness.api import Api
from harness.commands import BINARY_PATH, run_waybill, start_waybill
from harness.events import encode_ndjson, make_batch, make_shipment_id
from harness.known_issues import mark_known_issue
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.proxies import start_proxy
from harness.upgrades import start_previous_release
from harness.waiting import wait_until
from test_ingest_delivery import SUCCESS_RESPONSE


@mark_known_issue("ingest opens each file only at its turn")
def test_rotation_during_an_ingest_skips_no_file(tmp_path):
    rotated_path, current_path = tmp_path / "scans.1.jsonl", tmp_path / "scans.jsonl"
    rotated_path.write_text(encode_ndjson(make_batch(5)))
    current_path.write_text(encode_ndjson(make_batch(5)))
    bodies = []

    def rotate_at_first_request(_target, body):
        if not bodies:
            rotated_path.rename(tmp_path / "scans.2.jsonl")
            current_path.rename(rotated_path)
            current_path.touch()
        bodies.append(body)
        return SUCCESS_RESPONSE

    with serve_responses(rotate_at_first_request) as url:
        flags = "--batch-size=1", "--concurrency=1", "--endpoint", url
        result = run_waybill("ingest", rotated_path, current_path, *flags, expected_exit_code=None)
    assert result.returncode != 0 or len(bodies) == 10


@mark_known_issue("a quoted cell is checked only at its end")
def test_stray_quote_in_a_live_csv_pipe_is_reported(api, tmp_path):
    shipment_id = make_shipment_id()
    lines = ["shipment_id,event_time,description\n", 'S1,2026-03-05T10:00:00Z,"fragile\n']
    lines += [f"{shipment_id},2026-03-05T10:00:00Z,text\n"] * 100
    arguments = "ingest", "-", "--format=csv", "--on-invalid=report", "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments) as command:
        command.process.stdin.write("".join(lines).encode())
        command.process.stdin.flush()
        wait_until(
            lambda: "line 2" in command.read_stderr() or api.get_timeline(shipment_id)["events"],
            "a diagnostic or a later event",
            3,
        )


@mark_known_issue("05 is a string bound, and quotes are part of a value")
@pytest.mark.parametrize("condition", ["dock>05", "status='in_transit'"])
def test_where_matches_or_refuses_quotes_and_leading_zeros(shared_cluster, api, condition):
    [event] = make_batch(1, dock=7)
    api.save_events([event])
    flags = f"--where=shipment_id={event['shipment_id']}", "--consistency=strong", "--csv"
    result = shared_cluster.run_command(
        "query", *flags, "--where", condition, expected_exit_code=None
    )
    assert result.returncode != 0 or event["shipment_id"] in result.stdout


@mark_known_issue("nginx answers with the result of its last attempt")
def test_nginx_recipe_keeps_a_503_beside_dead_nodes(tmp_path, base_port):
    def handle_request(target, _body):
        return format_response("{}", 200 if target == "/readyz" else 503)

    with serve_responses(handle_request) as url:
        recipe = re.sub(r".*ssl_.*", "", read_code_blocks("load-balancers.md", "nginx"))
        for original, replacement in {
            "443 ssl": f"127.0.0.1:{base_port}",
            "https://": "http://",
            "10.0.1.2:7400": urllib.parse.urlsplit(url).netloc,
            "10.0.2.2:7400": f"127.0.0.1:{base_port + 1}",
            "10.0.3.2:7400": f"127.0.0.1:{base_port + 2}",
        }.items():
            recipe = recipe.replace(original, replacement)
        assert " 10.0." not in recipe
        with start_proxy("nginx", tmp_path, recipe):
            api = Api(f"http://127.0.0.1:{base_port}")
            wait_until(api.is_ready, "nginx")
            assert {api.post_events(make_batch(1)).status_code for _ in range(9)} == {503}


@mark_known_issue("only a NUL byte at the start of a row is rejected, after the rows are split")
@pytest.mark.parametrize("cell", ["deli\0\0vered", '\0\0"not\ndelivered"'], ids=["inner", "quoted"])
def test_hole_in_a_csv_pipe_stores_no_altered_event(api, cell):
    shipment_id = make_shipment_id()
    text = f"status,shipment_id,event_time\n{cell},{shipment_id},2026-03-05T10:00:00Z\n"
    arguments = "ingest", "-", "--format=csv", "--on-invalid=report", "--endpoint", api.url
    run_waybill(*arguments, input_text=text, expected_exit_code=None)
    assert api.get_timeline(shipment_id)["events"] == []


@mark_known_issue("the open of a FIFO notices neither a failure nor a signal")
def test_failed_ingest_exits_while_a_later_fifo_has_no_producer(api, tmp_path):
    paths = tmp_path / "file.csv", tmp_path / "fifo.csv"
    paths[0].write_text("shipment_id,event_time\na,x\n")
    os.mkfifo(paths[1])
    with start_waybill(tmp_path / "ingest", "ingest", *paths, "--endpoint", api.url) as command:
        wait_until(lambda: not command.is_running(), "the exit of ingest", 3)


@mark_known_issue("only the started process checks the keys of its config file")
def test_upgrade_leaves_no_process_down_beside_an_unknown_config_key(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    expected_names = set(new_cluster.get_pids())
    for role in ("etcd", "coordinator", "node"):
        (new_cluster.directory / f"{role}.toml").write_text("unknown_key = 1\n")
    new_cluster.run_command("local", "upgrade", "--binary", BINARY_PATH, expected_exit_code=1)
    time.sleep(1)  # The process exits after its restart with the previous binary.
    assert set(new_cluster.get_pids()) == expected_names


@mark_known_issue("an oversized record skips the check for a growing file")
def test_ingest_fails_on_a_growing_csv_file_with_a_large_unwritten_range(tmp_path):
    path, row = tmp_path / "events.csv", "a,1772716680000,1.125\n"
    # Because of the weight, the command reaches the end of the file before its first request.
    with path.open("w", buffering=1) as file:
        file.truncate(2 << 20)
        file.write("shipment_id,event_time,weight_kg\n" + row * 5)
        os.utime(path, (0, 0))

        def update_modification_time(_target, _body):
            path.touch()
            return SUCCESS_RESPONSE

        with serve_responses(update_modification_time) as url:
            flags = "--on-invalid=report", "--batch-size=1", "--concurrency=1", "--endpoint", url
            run_waybill("ingest", path, *flags, expected_exit_code=1)
