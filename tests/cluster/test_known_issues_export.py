"""Open bugs of the export command's timeouts. The README's known issues describe each."""

import time

from harness.commands import run_waybill
from harness.known_issues import mark_known_issue
from harness.mock_server import format_response, serve_responses


@mark_known_issue("the abandoned first attempt counts toward --timeout")
def test_export_waits_for_a_page_that_takes_most_of_its_timeout():
    def stream_slow_page(_target, _body):
        yield b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\nConnection: close\r\n\r\n\t"
        for _ in range(4):
            time.sleep(5)  # The interval of a node's progress bytes.
            yield b"\t"
        yield b"{}\n\r"

    with serve_responses(stream_slow_page) as url:
        run_waybill("export", "--endpoint", url, "--attempt-timeout-ms=15000", "--timeout=25")


@mark_known_issue("the timeout starts again after the first request has used it up")
def test_export_sends_no_request_long_after_its_timeout():
    request_times = []

    def refuse_request(_target, _body):
        request_times.append(time.monotonic())
        return format_response("{}", 503)

    with serve_responses(refuse_request) as url:
        run_waybill("export", "--endpoint", url, "--timeout=4", expected_exit_code=1)
    assert request_times[-1] - request_times[0] < 6
