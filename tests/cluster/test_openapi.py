"""docs/openapi.yaml, held to the route table and to the responses of a real cluster."""

import json
import re
from pathlib import Path

import jsonschema
import pytest
import yaml

from harness.api import retry_request
from harness.cluster import reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_waybill
from harness.events import make_event
from harness.waiting import wait_until

META_SCHEMA_PATH = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
DOCUMENT = yaml.safe_load((REPOSITORY_ROOT / "docs/openapi.yaml").read_text())
INCLUDED_ROLES = {
    "metrics": {"metrics"},
    "ingest": {"ingest"},
    "read": {"metrics", "read"},
    "write": {"metrics", "read", "ingest"},
    "admin": {"metrics", "read", "ingest", "admin"},
}
ARGUMENT_PATTERN = re.compile(r"{\w+}")


def resolve_references(value):
    """Return value with each $ref replaced by its target."""
    if isinstance(value, list):
        return list(map(resolve_references, value))
    if not isinstance(value, dict):
        return value
    if "$ref" not in value:
        return {key: resolve_references(member) for key, member in value.items()}
    target = DOCUMENT
    for key in value["$ref"].split("/")[1:]:
        target = target[key]
    return resolve_references(target)


OPERATIONS = {
    (method.upper(), path): operation
    for path, item in resolve_references(DOCUMENT["paths"]).items()
    for method, operation in item.items()
}


def convert_schema(schema):
    """Return a JSON Schema that also refuses the members that schema does not describe."""
    if not isinstance(schema, dict):
        return schema
    result = dict(schema)
    if schema.get("nullable"):
        result["type"] = [schema["type"], "null"]
    if "properties" in schema:
        members = schema["properties"].items()
        result["properties"] = {name: convert_schema(member) for name, member in members}
        result.setdefault("additionalProperties", False)
    for key in schema.keys() & {"items", "additionalProperties"}:
        result[key] = convert_schema(schema[key])
    for key in schema.keys() & {"oneOf", "anyOf"}:
        result[key] = list(map(convert_schema, schema[key]))
    return result


def validate_value(value, schema):
    errors = jsonschema.Draft4Validator(convert_schema(schema)).iter_errors(value)
    messages = [f"{error.json_path}: {error.message}" for error in errors]
    assert not messages, "docs/openapi.yaml disagrees with a response or a request"


def get_body_content(operation):
    return operation.get("requestBody", {}).get("content", {})


class CheckedClient:
    """Validates each request body and each response against its operation."""

    def __init__(self, api):
        self.api = api
        self.answered_routes = set()

    def call(self, route, body=None, argument="", expected_status_code=200, **parameters):
        method, path = route.split()
        operation = OPERATIONS[method, path]
        if body is not None:
            validate_value(body, get_body_content(operation)["application/json"]["schema"])
        request = (
            *(method, ARGUMENT_PATTERN.sub(str(argument), path)),
            *(None if body is None else json.dumps(body), {"Content-Type": "application/json"}),
        )
        if expected_status_code == 200:
            response = retry_request(lambda: self.api.send_request(*request, **parameters))
            self.answered_routes.add((method, path))
        else:
            response = self.api.send_request(*request, **parameters)
        assert response.status_code == expected_status_code, response.body
        responses = operation["responses"]
        content = responses.get(str(expected_status_code), responses["default"])["content"]
        media_type = response.headers.get_content_type()
        is_json = media_type == "application/json"
        value = json.loads(response.body) if is_json else response.body.decode()
        validate_value(value, content[media_type]["schema"])
        return value


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("openapi") / "cluster") as cluster:
        cluster.bring_up("--shards", 1)
        cluster.create_key("admin")
        yield cluster


# The operator page ignores its query, and has no file "1".
PAGE_STATUS_CODES = {("GET", "/ui"): 200, ("GET", "/ui/{file}"): 404}


def send_empty_request(api, route, headers=None, **parameters):
    method, path = route
    return api.send_request(method, ARGUMENT_PATTERN.sub("1", path), None, headers, **parameters)


def list_accepted_values(response, expected_status_code):
    message = response.parse_error(expected_status_code)["message"]
    return set(re.search(r"accepted: ([^(]*)", message)[1].strip().split(", ")) - {"none"}


def test_document_is_valid():
    jsonschema.validate(DOCUMENT, json.loads(META_SCHEMA_PATH.read_text()))
    assert DOCUMENT["info"]["version"] == run_waybill("--version").stdout.split()[1]
    assert len({operation["operationId"] for operation in OPERATIONS.values()}) == len(OPERATIONS)
    for (_, path), operation in OPERATIONS.items():
        parameters = operation.get("parameters", [])
        names = [f"{{{entry['name']}}}" for entry in parameters if entry["in"] == "path"]
        assert names == ARGUMENT_PATTERN.findall(path)


# The node's error messages list the routes, and each route's parameters and media types.
def test_document_matches_the_route_table(cluster):
    api = cluster.get_api()
    message = api.send_request("GET", "/unknown").parse_error(404)["message"]
    routes = {(method, ARGUMENT_PATTERN.sub("{id}", path)) for method, path in OPERATIONS}
    assert routes == set(re.findall(r"([A-Z]+) (/[^ ,]*)", message))

    for route, operation in OPERATIONS.items():
        content = get_body_content(operation)
        if content:
            assert list_accepted_values(send_empty_request(api, route), 415) == set(content), route
        headers = {"Content-Type": "application/json"}
        response = send_empty_request(api, route, headers, unknown=1)
        if route in PAGE_STATUS_CODES:
            assert response.status_code == PAGE_STATUS_CODES[route], route
            names = set()
        else:
            names = list_accepted_values(response, 400)
        parameters = operation.get("parameters", [])
        documented_names = {entry["name"] for entry in parameters if entry["in"] == "query"}
        members = content.get("application/json", {}).get("schema", {}).get("properties", {})
        # A member that is an array or an object need not be a parameter.
        scalar_names = {
            name
            for name, schema in members.items()
            if schema.get("type") not in ("array", "object")
        }
        assert documented_names | scalar_names <= names <= documented_names | set(members), route


def test_each_operation_needs_its_documented_role(cluster):
    anonymous_api = cluster.get_api().copy_with_key(None)
    apis = {
        role: anonymous_api.copy_with_key(cluster.create_key(role)["key"])
        for role in INCLUDED_ROLES
    }
    for route, operation in OPERATIONS.items():
        role = operation.get("x-required-role")
        assert (role is None) is (operation.get("security") == []), route
        # An admitted request ends with a 400 or a 415, and changes nothing.
        status_code = send_empty_request(anonymous_api, route, unknown=1).status_code
        assert (status_code == 401) is (role is not None), route
        admitted_codes = (PAGE_STATUS_CODES[route],) if route in PAGE_STATUS_CODES else (400, 415)
        for key_role, api in apis.items():
            status_code = send_empty_request(api, route, unknown=1).status_code
            is_too_weak = role is not None and role not in INCLUDED_ROLES[key_role]
            assert status_code in ((403,) if is_too_weak else admitted_codes), route


def call_event_routes(client):
    fields = {"weight_kg": 2.5, "city": "Oslo", "extra": {"nested": [1]}}
    events = [make_event("S1", offset, **fields) for offset in range(3)]
    token = client.call("POST /v1/events", events)["token"]
    invalid_event = {"shipment_id": "S2", "event_time": "yesterday"}
    assert client.call("POST /v1/events", [invalid_event], on_invalid="report")["rejected"]
    client.call("POST /v1/events", invalid_event, expected_status_code=400)
    assert client.call("GET /v1/shipments/{id}/events", None, "S1", limit=2, token=token)["events"]
    assert client.call("GET /v1/routing")["ranges"]
    assert client.call("GET /v1/changes", start="oldest", wait_ms=5000)["changes"]
    client.call("POST /v1/shipments/latest", {"shipment_ids": ["S1", "S2"], "token": token})
    assert client.call("POST /v1/query", {"where": {"city": ["Oslo"]}, "limit": 1, "token": token})[
        "next_cursor"
    ]
    query = {
        "where": {"weight_kg": {"gte": 1, "lt": 3}, "status": "in_transit"},
        "group_by": ["hour", "carrier"],
        "aggregates": ["count", "avg:weight_kg"],
        "token": token,
    }
    assert client.call("POST /v1/query", query)["rows"]
    for line in client.call("GET /v1/export").splitlines():
        validate_value(
            json.loads(line), resolve_references(DOCUMENT["components"]["schemas"]["Event"])
        )


def call_erasure_routes(client):
    event = make_event("S5", 100 * 365 * 86_400)
    client.call("POST /v1/events", event)
    erasure = {"shipment_ids": ["S5"], "from": "2026-01-01T00:00:00Z"}
    assert client.call("POST /v1/shipments/erase", erasure | {"dry_run": True})["later_events"]
    client.call("POST /v1/shipments/erase", erasure)
    client.call("POST /v1/events/retract", [event])
    assert client.call("POST /v1/events", event)["erased"]
    client.call("POST /v1/erasures/purge", {})
    page = client.call("GET /v1/changes", start="oldest")
    assert client.call("POST /v1/changes", page)["duplicates"] == len(page["changes"])
    client.call("POST /v1/changes/offsets", client.call("GET /v1/changes/offsets"))


def call_repair_routes(client, cluster):
    def list_files():
        client.call("POST /v1/events", make_event("S3", len(attempts)))
        attempts.append(client.call("GET /v1/parts", shard=1, node="node-0")["parts"])
        return [Path(part["path"]) for part in attempts[-1] if part["path"]]

    attempts = []
    part_path = wait_until(list_files, "a part file")[0]
    (part_path.parent / "stray").write_bytes(part_path.read_bytes())
    client.call("POST /v1/verify", {"shard": 1})
    [entry] = wait_until(lambda: client.call("GET /v1/quarantine")["entries"], "an entry")
    selection = {"node": entry["node"], "id": entry["id"]}
    assert client.call("POST /v1/quarantine/inspect", selection)["footer"]
    client.call("POST /v1/parts/accept-loss", {"shard": 1, "dry_run": True})
    client.call("POST /v1/quarantine/restore", selection)
    client.call("POST /v1/quarantine/purge", selection)


def run_operation(client, request):
    operation_id = client.call("POST /v1/operations", request)["id"]
    wait_until(
        lambda: client.call("GET /v1/operations/{id}", None, operation_id)["state"] == "done",
        f"the end of {request}",
    )
    return operation_id


def call_operation_routes(client):
    client.call("POST /v1/settings", client.call("GET /v1/settings"))
    client.call("GET /v1/upgrade")
    client.call("POST /v1/upgrade/finalize", {"cluster_version": 2})
    client.call("GET /v1/safe-to-stop", names="node-0,etcd-0", racks="rack-1")
    client.call("GET /v1/nodes/{name}/safe-to-stop", None, "node-0")
    split = {"kind": "split_shard", "shards": [1]}
    client.call("POST /v1/operations", split | {"dry_run": True})
    client.call("POST /v1/operations/{id}/cancel", None, run_operation(client, split))
    client.call("GET /v1/operations")
    client.call("GET /v1/operations/{id}", None, 999, expected_status_code=404)


def call_backup_and_retention_routes(client, directory):
    directory.mkdir()
    for kind in ("backup", "restore"):
        run_operation(client, {"kind": kind, "directory": str(directory)})
    client.call("POST /v1/retention", {"duration": "1s"}, expected_status_code=409)
    client.call("POST /v1/retention", {"duration": "100y"})
    client.call("GET /v1/retention")


def test_responses_match_their_schemas(cluster, tmp_path):
    client = CheckedClient(cluster.get_api())
    call_event_routes(client)
    call_repair_routes(client, cluster)
    call_erasure_routes(client)
    call_operation_routes(client)
    key_id = client.call("POST /v1/keys", {"role": "read", "name": "test"})["id"]
    client.call("GET /v1/keys")
    client.call("POST /v1/indexes", {"field": "order_number"})
    client.call("GET /v1/indexes")
    client.call("POST /v1/indexes/drop", {"field": "order_number"})
    client.call("POST /v1/keys/{id}/revoke", None, key_id)
    call_backup_and_retention_routes(client, tmp_path / "backups")
    client.call("GET /v1/cluster", history=300)
    client.call("GET /ui/{file}", None, "index.html")
    for path in ("/healthz", "/readyz", "/metrics", "/metrics/cluster", "/metrics/targets", "/ui"):
        client.call(f"GET {path}")
    assert client.answered_routes == set(OPERATIONS)

    with cluster.pause_processes("node-1", "node-2"):
        assert client.call("POST /v1/events", make_event("S4"), expected_status_code=503)["unsaved"]
        wait_until(lambda: not client.call("GET /v1/cluster")["healthy"], "an unhealthy cluster")
