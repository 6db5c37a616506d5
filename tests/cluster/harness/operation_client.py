"""Submits random valid operations over HTTP, and observes their steps.

The cluster has three racks, and each rack has more nodes than the cluster has shards. So a replica
can always move to another node of its rack.
"""

import itertools
import uuid
from typing import NamedTuple

from harness.api import Api
from harness.operations import REPLICAS_PER_SHARD, assert_settled
from harness.scenarios import save_incompressible_events, wait_for_empty_directories
from harness.waiting import TIMEOUT_SECONDS, wait_until

OPERATION_KINDS = (
    "add_replica",
    "remove_replica",
    "replace_node",
    "drain_node",
    "split_shard",
    "merge_shards",
    "rebalance",
)
# The copy of one shard then takes about a second.
THROTTLED_TRANSFER_RATE = "4MiB/s"
UNTHROTTLED_TRANSFER_RATE = "400MiB/s"


class StepObservation(NamedTuple):
    operation_id: int
    # The process in each role: "source", "recipient", "donor", "writer" or "coordinator".
    names_by_role: dict[str, str | None]


def list_hosts(shard, membership=None):
    return [row["node"] for row in shard["replicas"] if membership in (None, row["membership"])]


def count_hashes(shard):
    return int(shard["hash_range"]["last"], 16) - int(shard["hash_range"]["first"], 16) + 1


def find_overlapping_shard(shards, shard):
    """Return the one of shards that holds the first hash of shard."""
    return next(row for row in shards if shard["hash_range"]["first"] <= row["hash_range"]["last"])


def is_at_step(step, status, shard, initial_shard):
    has_copied = any(operation["copied_bytes"] for operation in status["operations"])
    return {
        "start": True,
        "seeding": has_copied and bool(list_hosts(shard, "seeding")),
        "promoted": len(list_hosts(shard, "active")) > REPLICAS_PER_SHARD,
        "leaving": bool(list_hosts(shard, "leaving")),
        "released": not set(list_hosts(initial_shard)) <= set(list_hosts(shard)),
        "cutover": shard["id"] != initial_shard["id"],
    }[step]


class OperationClient:
    def __init__(self, load, rng):
        self.load = load
        self.cluster = load.cluster
        self.rng = rng
        self.racks = {name: node["rack"] for name, node in load.nodes.items()}
        self.shard_count = len(load.shards)
        self.select_endpoint()
        save_incompressible_events(load)
        self.set_settings(max_transfer_rate=THROTTLED_TRANSFER_RATE)

    def select_endpoint(self, excluded_names=()):
        names = [name for name in self.racks if name not in excluded_names] or list(self.racks)
        self.api = Api(self.load.nodes[names[0]]["http_url"])
        wait_until(self.api.is_ready, f"the readiness of {names[0]}")

    def set_settings(self, **values):
        self.api.run_query("/v1/settings", values).parse_json()

    def get_status(self):
        def get_coordinator_status():
            status = self.api.get_response("/v1/cluster").parse_json()
            return None if status["coordinator_error"] else status

        return wait_until(get_coordinator_status, "a status from a coordinator")

    def list_rack_peers(self, name):
        return [
            peer for peer, rack in self.racks.items() if rack == self.racks[name] and peer != name
        ]

    def list_surplus_hosts(self, shard):
        """Return the hosts of the shard that share their rack with another."""
        hosts = list_hosts(shard, "active")
        return [name for name in hosts if not set(self.list_rack_peers(name)).isdisjoint(hosts)]

    def make_request(self, kind):
        """Return a random request of the kind, or None if the topology allows none."""
        shards = self.get_status()["shards"]
        shard = self.rng.choice(shards)
        host = self.rng.choice(list_hosts(shard))
        peer = self.rng.choice(self.list_rack_peers(host))
        candidates = {
            "add_replica": [
                {"shards": [shard["id"]], "node": name}
                for name in self.racks
                if name not in list_hosts(shard)
            ],
            "remove_replica": [
                {"shards": [row["id"]], "node": name}
                for row in shards
                for name in self.list_surplus_hosts(row)
            ],
            "replace_node": [{"node": host, "target_node": peer}],
            "drain_node": [{"node": host}],
            "split_shard": [{"shards": [shard["id"]]}],
            "merge_shards": [
                {"shards": [lower["id"], upper["id"]]}
                for lower, upper in itertools.pairwise(shards)
            ],
            "rebalance": [{}],
        }[kind]
        return {"kind": kind, **self.rng.choice(candidates)} if candidates else None

    def send_request(self, request):
        response = self.api.run_query("/v1/operations", request | {"request_id": uuid.uuid4().hex})
        outcome = "accepted" if response.status_code == 200 else response.body
        self.load.add_note(f"operation {request}: {outcome}")
        return response

    def submit_operation(self, request):
        return self.send_request(request).parse_json()["id"]

    def send_cancellation(self, operation_id):
        """Return False if the reply shows that the operation had already ended in another way."""
        response = self.api.run_query(f"/v1/operations/{operation_id}/cancel", {})
        self.load.add_note(f"cancel operation {operation_id}: {response.status_code}")
        assert response.status_code == 200, response.body
        operation = response.parse_json()
        assert operation["state"] != "running", operation
        if operation["state"] == "done":
            assert all(step["done"] for step in operation["steps"]), operation
        return operation["state"] in ("cancelling", "cancelled")

    def get_operation(self, operation_id):
        return self.api.get_response(f"/v1/operations/{operation_id}").parse_json()

    def wait_for_operations(self):
        """Wait until no operation is unfinished."""
        try:
            wait_until(lambda: not self.get_status()["operations"], "the end of all operations")
        except AssertionError as error:
            error.add_note(f"status: {self.get_status()}")
            raise

    def wait_for_success(self, operation_id):
        self.wait_for_operations()
        operation = self.get_operation(operation_id)
        assert operation["state"] == "done", operation
        assert all(step["done"] for step in operation["steps"]), operation
        return operation

    def run_operation(self, kind, **fields):
        return self.wait_for_success(self.submit_operation({"kind": kind, **fields}))

    def assign_roles(self, status, shard, initial_shard):
        initial_hosts, hosts = list_hosts(initial_shard), list_hosts(shard)
        recipients = [name for name in hosts if name not in initial_hosts]
        sources = list_hosts(shard, "leaving") or [
            name
            for name in initial_hosts
            if any(self.racks[name] == self.racks[recipient] for recipient in recipients)
        ]
        donors = [name for name in hosts if name not in recipients + sources]
        coordinators = [row["name"] for row in status["coordinators"] if row["active"]]
        return {
            "source": next(iter(sources), None),
            "recipient": next(iter(recipients), None),
            "donor": min(donors, key=lambda name: name == shard["writer"], default=None),
            "writer": shard["writer"],
            "coordinator": next(iter(coordinators), None),
        }

    def observe_step(self, request, step):
        """Submit request and return a StepObservation, or None if the operation ends first.

        For the step "start", the caller submits the request, and operation_id is None.
        """
        initial_shards = self.get_status()["shards"]
        operation_id = None if step == "start" else self.submit_operation(request)

        def poll_status():
            status = self.get_status()
            for shard in status["shards"]:
                initial_shard = find_overlapping_shard(initial_shards, shard)
                is_involved = initial_shard["id"] in request.get("shards", [initial_shard["id"]])
                if is_involved and is_at_step(step, status, shard, initial_shard):
                    roles = self.assign_roles(status, shard, initial_shard)
                    return [StepObservation(operation_id, roles)]
            return None if status["operations"] else [None]

        # The shortest step lasts about 20 ms.
        [observation] = wait_until(poll_status, f"the step {step}", TIMEOUT_SECONDS, 0.001)
        return observation

    def restore_layout(self):
        """Return to the initial shard count with three replicas each, and check the placement."""
        self.wait_for_operations()
        self.cluster.wait_until_healthy()
        self.set_settings(max_transfer_rate=UNTHROTTLED_TRANSFER_RATE)
        for node in self.get_status()["nodes"]:
            if node["drained"]:
                self.run_operation("undrain_node", node=node["name"])
        while request := self.make_request("remove_replica"):
            self.cluster.wait_until_healthy()
            self.run_operation(**request)
        while len(shards := self.get_status()["shards"]) > self.shard_count:
            pair = min(itertools.pairwise(shards), key=lambda pair: sum(map(count_hashes, pair)))
            self.run_operation("merge_shards", shards=[shard["id"] for shard in pair])
        while len(shards := self.get_status()["shards"]) < self.shard_count:
            self.run_operation("split_shard", shards=[max(shards, key=count_hashes)["id"]])
        self.set_settings(max_transfer_rate=THROTTLED_TRANSFER_RATE)
        assert_settled(self.cluster)
        hosts = {name for shard in shards for name in list_hosts(shard)}
        wait_for_empty_directories(self.cluster, self.racks.keys() - hosts)
        self.load.refresh_topology()
