"""`waybill export` when the cluster can no longer locate a tie, as after an upgrade step."""

import urllib.parse

import pytest

from harness.commands import run_waybill
from harness.mock_server import format_response, serve_responses

LINES = [
    f'{{"shipment_id":"A","event_time":"2026-03-05T13:18:00.000000Z","status":"{index}"}}\n'
    for index in range(3)
]


@pytest.mark.parametrize(
    "failure",
    [format_response('{"error": {"message": "no tie count"}}', 400), format_response("{")],
    ids=["refusal", "broken_stream"],
)
def test_export_restarts_the_ties_after_a_failed_resume(failure):
    def handle_request(target, _body):
        [cursor] = urllib.parse.parse_qs(urllib.parse.urlsplit(target).query).get("cursor", [""])
        if not cursor:
            return format_response(LINES[0] + LINES[1] + "{")
        return format_response("".join(reversed(LINES))) if "0" * 32 in cursor else failure

    with serve_responses(handle_request) as url:
        assert run_waybill("export", "--endpoint", url).stdout == "".join(LINES)
