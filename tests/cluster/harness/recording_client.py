"""An HTTP client that adds every request and response to a History."""

import http.client
import json
import time
import urllib.parse

from harness.api import NDJSON_CONTENT_TYPE, Api, build_timeline_path
from harness.history import Event, Exchange, Write

ATTEMPT_TIMEOUT_SECONDS = 6  # Above the 5 s for which a router waits for a slow replica.
INVALID_EVENT_LINE = '{"shipment_id": "invalid", "event_time": "not a time"}'


def parse_body(payload):
    """Return a JSON object. Any other payload becomes one that the checker rejects."""
    try:
        body = json.loads(payload)
    except ValueError:
        body = None
    return body if isinstance(body, dict) else {"unparsed_body": repr(payload[:400])}


class RecordingClient:
    """Thread-safe. Each method makes one attempt for each request, on a new connection."""

    def __init__(self, history, urls_by_node):
        self.history = history
        self.urls_by_node = urls_by_node
        self.interned_events = {}
        self.events_by_line = {}
        self.open_requests = {}  # The node name of each request in flight, by its connection.

    def intern_event(self, fields):
        event = Event.from_fields(fields)
        return self.interned_events.setdefault(event, event)

    def parse_export_line(self, line):
        """Parse each distinct line once, because a long history is exported many times."""
        if line not in self.events_by_line:
            self.events_by_line[line] = self.intern_event(json.loads(line))
        return self.events_by_line[line]

    def send_request(self, node_name, target, body=None, headers=None, timeout_seconds=None):
        """Return an Exchange, and as much of the response body as arrived."""
        api = Api(self.urls_by_node[node_name])
        connection = api.open_connection(timeout_seconds or ATTEMPT_TIMEOUT_SECONDS)
        exchange = Exchange(node_name, start_time=time.monotonic(), end_time=0)
        chunks = []
        self.open_requests[connection] = node_name
        try:
            method = "GET" if body is None else "POST"
            connection.request(method, target, body, api.build_headers(headers))
            response = connection.getresponse()
            exchange.cursor_format = response.headers["Waybill-Cursor-Format"]
            while chunk := response.read1(1 << 20):
                chunks.append(chunk)
            if response.length:  # read1 does not report a body shorter than its Content-Length.
                raise http.client.IncompleteRead(b"", response.length)
            exchange.status_code = response.status
            exchange.retry_after = response.headers["Retry-After"]
        except (OSError, http.client.HTTPException) as error:
            exchange.transport_error = repr(error)
        finally:
            exchange.end_time = time.monotonic()
            connection.close()
            del self.open_requests[connection]
        payload = b"".join(chunks)
        if exchange.status_code not in (None, 200):
            exchange.body = parse_body(payload)
        return exchange, payload

    def post_events(self, node_name, events, is_valid=True, timeout_seconds=None):
        """Return the Write. A short timeout_seconds cancels the request in progress."""
        lines = [event.text for event in events] + ([] if is_valid else [INVALID_EVENT_LINE])
        headers = {"Content-Type": NDJSON_CONTENT_TYPE}
        exchange, payload = self.send_request(
            node_name, "/v1/events", "\n".join(lines).encode(), headers, timeout_seconds
        )
        if exchange.status_code == 200:
            exchange.body = parse_body(payload)
        write = Write(events, exchange, is_valid)
        self.history.writes.append(write)
        return write

    def run_read(self, read, choose_node, timeout_seconds=None):
        """Fill in read, record it and return it. choose_node() names the node for each request."""

        def send_read_request(path, query=None, **extra_parameters):
            parameters = {
                "consistency": None if read.consistency == "bounded" else read.consistency,
                "token": read.token,
                "from": read.from_time,
                "to": read.to_time,
                **extra_parameters,
            }
            present = {name: value for name, value in parameters.items() if value is not None}
            exchange, payload = self.send_request(
                choose_node(),
                f"{path}?{urllib.parse.urlencode(present)}",
                None if query is None else json.dumps(query).encode(),
                None if query is None else {"Content-Type": "application/json"},
                timeout_seconds,
            )
            read.exchanges.append(exchange)
            return exchange.status_code, payload

        {
            "timeline": self.read_timeline,
            "scan": self.read_scan,
            "latest": self.read_latest,
            "count": self.read_count,
            "export": self.read_export,
        }[read.kind](read, send_read_request)
        self.history.reads.append(read)
        return read

    def read_timeline(self, read, send_read_request):
        self.read_pages(read, send_read_request, build_timeline_path(read.shipment_ids[0]))

    def read_scan(self, read, send_read_request):
        query = {"where": {"shipment_id": read.shipment_ids}}
        self.read_pages(read, send_read_request, "/v1/query", query)

    def read_pages(self, read, send_read_request, path, query=None):
        cursors = [None]
        while not read.is_complete:
            status_code, payload = send_read_request(
                path, query, order=read.order, limit=read.limit, cursor=cursors[-1]
            )
            if status_code != 200:
                return
            page = json.loads(payload)
            read.events += map(self.intern_event, page["events"])
            read.page_sizes.append(len(page["events"]))
            read.is_complete = "next_cursor" not in page
            assert read.is_complete or page["next_cursor"] not in cursors, f"cursor loop: {read}"
            cursors.append(page.get("next_cursor"))

    def read_latest(self, read, send_read_request):
        query = {"shipment_ids": read.shipment_ids}
        status_code, payload = send_read_request("/v1/shipments/latest", query)
        if status_code == 200:
            latest = json.loads(payload)["latest"]
            assert latest.keys() == set(read.shipment_ids), (read, latest)
            for shipment_id, fields in latest.items():
                if fields is not None:
                    assert fields["shipment_id"] == shipment_id, (read, latest)
                    read.events.append(self.intern_event(fields))
            read.is_complete = True

    def read_count(self, read, send_read_request):
        status_code, payload = send_read_request("/v1/query", {"aggregates": ["count"]})
        if status_code == 200:
            [row] = json.loads(payload)["rows"]
            read.count = row["count"]
            read.is_complete = True

    def read_export(self, read, send_read_request):
        status_code, payload = send_read_request("/v1/export")
        if status_code in (None, 200):
            *lines, remainder = payload.split(b"\n")
            read.events = list(map(self.parse_export_line, lines))
            read.is_complete = status_code == 200
            assert not (read.is_complete and remainder), f"incomplete last line: {remainder!r}"
