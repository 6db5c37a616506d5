// Finds what is wrong with a cluster. A cause has a level, a summary for the headline, and an
// optional detail.

import { groupByName, groupByVersion, isDiskLow, sumBy } from "./cluster.js";
import { formatCount, formatDuration, formatList, shortenName } from "./format.js";

// From the worst to the best. A notice leaves the verdict "Healthy".
const LEVELS = ["outage", "degraded", "changing", "notice"];
const FAILED_OPERATION_NOTICE_MS = 3600 * 1000;
const MIN_NOTABLE_ERROR_FRACTION = 0.01;

function listNames(processes) {
  return formatList(processes.map((process) => process.name));
}

function listShardIds(shards) {
  const ids = shards.map((shard) => shard.id);
  return `${ids.length === 1 ? "Shard" : "Shards"} ${formatList(ids, 12)}`;
}

// For example "node-3 is" or "4 nodes are".
function formatSubject(processes, noun, singularVerb = "is", pluralVerb = "are") {
  if (processes.length === 1) return `${shortenName(processes[0].name)} ${singularVerb}`;
  return `${formatCount(processes.length, noun)} ${pluralVerb}`;
}

function canCommit(cluster) {
  return cluster.freeze_reason === null && cluster.coordinator_error === null;
}

function* findCommitCauses(cluster) {
  if (cluster.freeze_reason !== null) {
    const detail = `${cluster.freeze_reason}. See "Lost etcd data" in the manual.`;
    yield { level: "outage", summary: "commits are frozen, so all writes fail", detail };
  }
  if (cluster.coordinator_error !== null) {
    const summary = "no coordinator can commit, so all writes fail";
    yield { level: "outage", summary, detail: cluster.coordinator_error };
  }
}

function* findShardCauses(cluster) {
  const { shards } = cluster;
  const restoring = shards.filter((shard) => shard.restoring.length > 0);
  if (restoring.length > 0) {
    const nodeNames = [...new Set(restoring.flatMap((shard) => shard.restoring))];
    yield {
      level: "outage",
      summary: `a recovery is restoring ${formatCount(restoring.length, "shard")}`,
      detail: `${listShardIds(restoring)}: waiting for ${formatList(nodeNames)}.`,
    };
  }
  const unwritable = shards.filter((shard) => !shard.writable && shard.restoring.length === 0);
  if (unwritable.length > 0 && canCommit(cluster)) {
    yield {
      level: "outage",
      summary: `writes fail on ${unwritable.length} of ${formatCount(shards.length, "shard")}`,
      detail: `${listShardIds(unwritable)}: fewer than two replicas are ready and have disk space.`,
    };
  }
  const incomplete = shards.filter((shard) =>
    shard.replicas.some((replica) => replica.unavailable_parts.length > 0),
  );
  if (incomplete.length > 0) {
    yield {
      level: "outage",
      summary: `parts of ${formatCount(incomplete.length, "shard")} are unavailable`,
      detail: `${listShardIds(incomplete)}: no reachable replica can supply some parts.`,
    };
  }
}

function describeDownNodes(nodes) {
  const durations = nodes.map((node) => node.down_seconds).filter((value) => value !== null);
  const since =
    durations.length > 0 ? ` for at least ${formatDuration(Math.min(...durations))}` : "";
  return `No heartbeat${since} from ${listNames(nodes)}.`;
}

function* findDownNodeCauses(cluster) {
  const isDown = (node) => node.state === "down";
  const otherNodes = [];
  let otherNoun = "node";
  for (const [rack, nodes] of groupByName(cluster.nodes, (node) => node.rack)) {
    const used = nodes.filter((node) => node.replicaCount > 0);
    if (used.length > 1 && used.every(isDown)) {
      const down = nodes.filter(isDown);
      const label = /^rack/i.test(rack) ? shortenName(rack) : `rack ${shortenName(rack)}`;
      const summary = `${label} is down (${down.length} nodes)`;
      yield { level: "degraded", summary, detail: describeDownNodes(down) };
      otherNoun = "other node";
    } else {
      otherNodes.push(...nodes.filter(isDown));
    }
  }
  for (const [level, noun, nodes] of [
    ["degraded", otherNoun, otherNodes.filter((node) => node.replicaCount > 0)],
    ["notice", "spare node", otherNodes.filter((node) => node.replicaCount === 0)],
  ]) {
    if (nodes.length === 0) continue;
    yield {
      level,
      summary: `${formatSubject(nodes, noun)} down`,
      detail: describeDownNodes(nodes),
    };
  }
}

function* findProcessCauses({ nodes, coordinators, etcd_members }) {
  const halted = nodes.filter((node) => node.state === "halted");
  if (halted.length > 0) {
    const detail = `${shortenName(halted[0].name)} has halted: ${halted[0].halt_reason}`;
    yield { level: "degraded", summary: `${formatSubject(halted, "node")} halted`, detail };
  }
  const down = coordinators.filter((coordinator) => coordinator.state === "down");
  if (down.length > 0) {
    yield { level: "degraded", summary: `${formatSubject(down, "coordinator")} down` };
  }
  const etcdCount = etcd_members.filter((member) => member.state === "down").length;
  if (etcdCount > 0) {
    const subject = `${etcdCount} of ${formatCount(etcd_members.length, "etcd member")}`;
    yield { level: "degraded", summary: `${subject} ${etcdCount === 1 ? "is" : "are"} down` };
  }
  for (const [level, condition, matches] of [
    ["degraded", "a full disk", nodes.filter((node) => node.disk_full)],
    ["notice", "little disk space", nodes.filter((node) => !node.disk_full && isDiskLow(node))],
  ]) {
    if (matches.length === 0) continue;
    yield { level, summary: `${formatSubject(matches, "node", "has", "have")} ${condition}` };
  }
}

function* findReplicaCauses({ replicas }) {
  for (const [level, text, isMatch] of [
    ["degraded", "catching up", (replica) => replica.state === "catching_up"],
    ["degraded", "missing parts", (replica) => replica.state === "ready" && replica.missing_parts],
    ["changing", "seeding", (replica) => replica.state === "seeding"],
    ["changing", "leaving", (replica) => replica.state === "leaving"],
  ]) {
    const count = replicas.filter(isMatch).length;
    if (count === 0) continue;
    yield { level, summary: `${formatCount(count, "replica is", "replicas are")} ${text}` };
  }
}

function* findTrafficCauses({ traffic }) {
  for (const kind of traffic === null ? [] : ["writes", "lookups"]) {
    const { requests_per_second, errors_per_second } = traffic[kind];
    const fraction = errors_per_second / (requests_per_second + errors_per_second);
    if (fraction >= MIN_NOTABLE_ERROR_FRACTION) {
      yield { level: "degraded", summary: `${Math.round(fraction * 100)}% of ${kind} fail` };
    }
  }
}

function* findNotices(cluster) {
  if (cluster.traffic === null && canCommit(cluster)) {
    const detail =
      "A coordinator has just taken over, and knows neither the traffic nor its peers' states " +
      "yet. If this line stays, the coordinators are displacing each other.";
    yield { level: "notice", detail };
  }
  for (const { id, state, error, finish_time } of cluster.finished_operations) {
    const ageMs = Date.parse(cluster.time) - Date.parse(finish_time);
    if (state !== "failed" || ageMs > FAILED_OPERATION_NOTICE_MS) continue;
    const summary = `operation ${id} failed`;
    yield { level: "notice", summary, detail: `Operation ${id} failed: ${error}` };
  }
  const entryCount = sumBy(cluster.nodes, (node) => node.quarantined_parts);
  if (entryCount > 0) {
    const summary = formatCount(entryCount, "quarantine entry", "quarantine entries");
    yield { level: "notice", summary };
  }
  if (cluster.maintenance_mode) yield { level: "notice", summary: "maintenance mode is on" };
  if (cluster.rebuild_suspension_reason !== null) {
    const detail = `Automatic rebuilds are suspended: ${cluster.rebuild_suspension_reason}.`;
    yield { level: "notice", detail };
  }
  const versionCount = groupByVersion(cluster).size;
  if (versionCount > 1) yield { level: "notice", summary: `${versionCount} binary versions run` };
}

// Returns the causes, the worst first.
export function findCauses(cluster) {
  const causes = [
    findCommitCauses,
    findShardCauses,
    findDownNodeCauses,
    findProcessCauses,
    findReplicaCauses,
    findTrafficCauses,
    findNotices,
  ].flatMap((find) => [...find(cluster)]);
  if (!cluster.healthy && causes.every((cause) => cause.level === "notice")) {
    causes.push({ level: "degraded", summary: "a replica is not ready" });
  }
  return causes.sort((left, right) => LEVELS.indexOf(left.level) - LEVELS.indexOf(right.level));
}
