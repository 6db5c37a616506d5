// Derives what the views need from a response of GET /v1/cluster.

import { compareNames } from "./format.js";

// The states of the API, and two conditions of a ready replica. Each has its own letter.
export const CONDITIONS = new Map([
  ["ready", { letter: "", label: "ready" }],
  ["down", { letter: "✕", label: "down" }],
  ["halted", { letter: "H", label: "halted" }],
  ["unreachable", { letter: "U", label: "unreachable" }],
  ["disk_failed", { letter: "D", label: "disk failed" }],
  ["disk_full", { letter: "F", label: "disk full" }],
  ["missing_parts", { letter: "M", label: "missing parts" }],
  ["catching_up", { letter: "C", label: "catching up" }],
  ["seeding", { letter: "S", label: "seeding" }],
  ["leaving", { letter: "L", label: "leaving" }],
]);

// A node of a later version may report a state that this page does not know.
export function describeCondition(condition) {
  return CONDITIONS.get(condition) ?? { letter: "?", label: condition };
}

function getCondition(replica, node) {
  if (replica.state !== "ready") return replica.state;
  if (node.disk_full) return "disk_full";
  return replica.missing_parts > 0 ? "missing_parts" : "ready";
}

// Returns a Map whose keys are in the order of names.
export function groupByName(items, getName) {
  const groups = new Map();
  for (const item of items) {
    const name = getName(item);
    if (!groups.has(name)) groups.set(name, []);
    groups.get(name).push(item);
  }
  return new Map([...groups].sort(([left], [right]) => compareNames(left, right)));
}

export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

// A node that is down or starting reports nothing, which is not the same as zero.
export function hasReported(node) {
  return ["up", "unreachable"].includes(node.state) && node.quarantined_parts !== null;
}

// Null until the node has measured its disk.
export function getUsedDiskFraction(node) {
  if (!node.disk_capacity_bytes) return null;
  return 1 - node.disk_available_bytes / node.disk_capacity_bytes;
}

export function isDiskLow(node) {
  return getUsedDiskFraction(node) >= 0.9;
}

export function groupByVersion(cluster) {
  const processes = [...cluster.nodes, ...cluster.coordinators];
  const registered = processes.filter((process) => process.binary_version !== "");
  return groupByName(registered, (process) => process.binary_version);
}

function sortByName(processes) {
  return processes.toSorted((left, right) => compareNames(left.name, right.name));
}

// The time since which the page has seen no outage, or Infinity during one.
function findOutageEndTimeMs(status, previousCluster) {
  if (status.problems.some((problem) => problem.severity === "outage")) return Infinity;
  return Math.min(previousCluster?.outageEndTimeMs ?? Infinity, Date.parse(status.time));
}

// Links each replica to its node and shard. A key identifies a cell of the map across refreshes.
export function buildCluster(status, previousCluster) {
  const nodes = sortByName(status.nodes).map((node) => ({ ...node, replicaCount: 0 }));
  const nodesByName = new Map(nodes.map((node) => [node.name, node]));
  const shards = status.shards.map((entry) => {
    const shard = { ...entry, key: String(entry.id) };
    shard.replicas = entry.replicas.map((replica) => {
      const node = nodesByName.get(replica.node);
      node.replicaCount += 1;
      const key = `${shard.id}/${encodeURIComponent(node.name)}`;
      const isWriter = shard.writer === node.name && node.state === "up";
      return { ...replica, key, shard, node, isWriter, condition: getCondition(replica, node) };
    });
    shard.replicas.sort((left, right) => compareNames(left.node.rack, right.node.rack));
    return shard;
  });
  const replicas = shards.flatMap((shard) => shard.replicas);
  const coordinators = sortByName(status.coordinators);
  const outageEndTimeMs = findOutageEndTimeMs(status, previousCluster);
  return { ...status, nodes, shards, replicas, coordinators, outageEndTimeMs };
}
