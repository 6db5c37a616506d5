"""A client for one node's HTTP API."""

import dataclasses
import http.client
import json
import ssl
import urllib.parse
from collections.abc import Callable
from typing import Any

from harness.credentials import get_credentials
from harness.events import decode_ndjson, encode_ndjson
from harness.waiting import TIMEOUT_SECONDS, wait_until

NDJSON_CONTENT_TYPE = "application/x-ndjson"
# Any other client of /readyz counts as a load balancer, for which a node delays its stop.
PROBE_HEADERS = {"User-Agent": "waybill"}
RETRYABLE_STATUS_CODES = (429, 503)


@dataclasses.dataclass
class Response:
    status_code: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self, expected_status_code=200):
        assert self.status_code == expected_status_code, self.body[:2000]
        return json.loads(self.body)

    def parse_error(self, expected_status_code):
        """Check the documented form of an error response, and return its error object."""
        error = self.parse_json(expected_status_code)["error"]
        assert error["code"] and error["message"]
        assert error["retryable"] is (expected_status_code in RETRYABLE_STATUS_CODES)
        if error["retryable"]:
            assert int(self.headers["Retry-After"]) >= 0
            assert error["retry_after_ms"] >= 0
        return error


def retry_request(send_request: Callable[[], Response]) -> Any:
    """Return the first response of send_request() that is not a retryable error."""

    def send_attempt():
        try:
            response = send_request()
        except ConnectionRefusedError:  # `local start` returns before the node listens.
            return None
        return None if response.status_code in RETRYABLE_STATUS_CODES else response

    return wait_until(send_attempt, "a response that is not a retryable error")


def build_timeline_path(shipment_id):
    return f"/v1/shipments/{urllib.parse.quote(shipment_id, safe='')}/events"


class Api:
    """send_request and the post_ methods make one attempt; the others retry as a client would."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.api_key = get_credentials(url).api_key

    def copy_with_key(self, api_key: str | None) -> "Api":
        api = Api(self.url)
        api.api_key = api_key
        return api

    def build_headers(self, headers: dict[str, str] | None = None) -> dict[str, str]:
        authorization = {"Authorization": f"Bearer {self.api_key}"} if self.api_key else {}
        return authorization | (headers or {})

    def open_connection(
        self, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> http.client.HTTPConnection:
        address = urllib.parse.urlsplit(self.url).netloc
        if self.url.startswith("https://"):
            context = get_credentials(self.url).create_tls_context()
            return http.client.HTTPSConnection(address, timeout=timeout_seconds, context=context)
        return http.client.HTTPConnection(address, timeout=timeout_seconds)

    def send_request(
        self, method: str, path: str, body: Any = None, headers: Any = None, **parameters: object
    ) -> Response:
        query = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
        connection = self.open_connection()
        try:
            target = f"{path}?{query}" if query else path
            connection.request(method, target, body, self.build_headers(headers))
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())
        finally:
            connection.close()

    def post_body(
        self,
        body: Any,
        content_type: str = NDJSON_CONTENT_TYPE,
        headers: Any = None,
        **parameters: object,
    ) -> Any:
        headers = {"Content-Type": content_type} | (headers or {})
        return self.send_request("POST", "/v1/events", body, headers, **parameters)

    def post_events(self, events, **parameters):
        return self.post_body(encode_ndjson(events).encode(), **parameters)

    def is_ready(self) -> bool:
        return self.check_probe("/readyz")

    def check_probe(self, path: str) -> bool:
        try:
            return self.send_request("GET", path, headers=PROBE_HEADERS).status_code == 200
        except (ConnectionError, ssl.SSLEOFError):
            return False

    def save_events(self, events: list[dict[str, Any]], **parameters: object) -> Any:
        return retry_request(lambda: self.post_events(events, **parameters)).parse_json()

    def get_response(self, path: str, **parameters: object) -> Any:
        return retry_request(lambda: self.send_request("GET", path, **parameters))

    def run_query(self, path, query, **parameters):
        body, headers = json.dumps(query), {"Content-Type": "application/json"}
        return retry_request(lambda: self.send_request("POST", path, body, headers, **parameters))

    def get_timeline(
        self, shipment_id: str, consistency: str = "strong", **parameters: object
    ) -> Any:
        path = build_timeline_path(shipment_id)
        return self.get_response(path, consistency=consistency, **parameters).parse_json()

    def get_latest(self, shipment_ids: list[str], **members: object) -> Any:
        query = {"shipment_ids": shipment_ids, **members}
        response = self.run_query("/v1/shipments/latest", query, consistency="strong")
        return response.parse_json()["latest"]

    def count_events(self, **members: object) -> Any:
        query = {"aggregates": ["count"], **members}
        [row] = self.run_query("/v1/query", query, consistency="strong").parse_json()["rows"]
        return row["count"]

    def export_events(self, **parameters):
        response = self.get_response("/v1/export", consistency="strong", **parameters)
        assert response.status_code == 200, response.body
        return decode_ndjson(response.body.decode())
