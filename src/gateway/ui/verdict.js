// The banner at the top: the state of the cluster, or why the page does not know it.

import { findCauses } from "./causes.js";
import { groupByName } from "./cluster.js";
import { describeElement as element } from "./dom.js";
import { formatCount, formatDuration, shortenName } from "./format.js";

const LEVELS = {
  outage: { symbol: "✕", label: "Outage" },
  degraded: { symbol: "!", label: "Degraded" },
  changing: { symbol: "→", label: "Changing" },
  healthy: { symbol: "✓", label: "Healthy" },
  unknown: { symbol: "?", label: "Unknown" },
};
// A leaving replica becomes active again if another fails.
const USABLE_STATES = ["ready", "leaving"];
const MAX_HEADLINE_CAUSE_COUNT = 3;
const MAX_ALTERNATIVE_NODE_COUNT = 4;

function describeRedundancy({ shards }) {
  const isUsable = (replica) => USABLE_STATES.includes(replica.state) && !replica.node.disk_full;
  const count = shards.filter((shard) => shard.replicas.filter(isUsable).length < 3).length;
  if (count === 0) return "Every shard accepts writes.";
  const subject = formatCount(count, "shard has", "shards have");
  return `Every shard accepts writes, but ${subject} only the two replicas that a write needs.`;
}

export function judgeCluster(cluster) {
  const causes = findCauses(cluster);
  const worstLevel = causes[0]?.level ?? "notice";
  const level = worstLevel === "notice" ? "healthy" : worstLevel;
  const summaries = causes.map((cause) => cause.summary).filter(Boolean);
  if (level === "healthy") summaries.unshift(`all ${cluster.replicas.length} replicas are ready`);
  const others = summaries.splice(MAX_HEADLINE_CAUSE_COUNT);
  const explained = causes.filter((cause) => cause.detail);
  // With several causes, the headline does not tell to which one a line belongs.
  const details = explained.map(({ summary, detail }) =>
    summary && causes.length > 1 ? [element("b", {}, `${summary}:`), " ", detail] : detail,
  );
  const unlisted = others.filter((text) => !explained.some((cause) => cause.summary === text));
  if (level === "degraded" || level === "changing") details.unshift(describeRedundancy(cluster));
  if (unlisted.length > 0) details.push(`Also: ${unlisted.join("; ")}.`);
  return { level, headline: summaries.join("; "), details };
}

// The URL is text that a node registered, so only a web origin becomes a link.
function findPageUrl({ http_url }) {
  if (!URL.canParse(http_url)) return null;
  const { protocol, origin } = new URL(http_url);
  const isUsable = ["http:", "https:"].includes(protocol) && origin !== location.origin;
  return isUsable ? `${origin}/ui` : null;
}

// One node of each rack, and this node's rack last, because that whole rack may be down.
function renderAlternativeNodes(cluster) {
  const candidates = cluster.nodes.filter(
    (node) => node.state === "up" && node.name !== cluster.served_by && findPageUrl(node),
  );
  const racks = [...groupByName(candidates, (node) => node.rack).values()];
  const ownRack = cluster.nodes.find((node) => node.name === cluster.served_by)?.rack;
  racks.sort(([left], [right]) => (left.rack === ownRack) - (right.rack === ownRack));
  const links = racks.slice(0, MAX_ALTERNATIVE_NODE_COUNT).map(([node]) => {
    const label = `${shortenName(node.name)} (${shortenName(node.rack)})`;
    return [" ", element("a", { href: findPageUrl(node) }, label)];
  });
  return links.length > 0 && ["Open this page on another node:", links];
}

// failure has the members summary and detail. cluster is the last known one, or null.
export function judgeFailure(failure, cluster, ageSeconds) {
  const details = [failure.detail];
  if (cluster !== null) {
    const { level, headline } = judgeCluster(cluster);
    const age = formatDuration(ageSeconds);
    details.push(`Everything below is ${age} old. It was: ${LEVELS[level].label}, ${headline}.`);
    details.push(renderAlternativeNodes(cluster));
  }
  return { level: "unknown", headline: failure.summary, details: details.filter(Boolean) };
}

export function formatTitle({ level, headline }) {
  return `${LEVELS[level].symbol} ${LEVELS[level].label}: ${headline}`;
}

export function renderVerdict({ level, headline, details }) {
  const { symbol, label } = LEVELS[level];
  return element(
    "div.verdict",
    { class: level },
    element("span.symbol", { "aria-hidden": true }, symbol),
    element("h1", { "aria-live": "polite" }, element("strong", {}, `${label}:`), " ", headline),
    details.length > 0 &&
      element(
        "ul",
        {},
        details.map((detail) => element("li", {}, detail)),
      ),
  );
}
