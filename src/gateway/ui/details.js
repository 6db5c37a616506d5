// The table of the selected shard's replicas.

import { describeCondition, hasReported } from "./cluster.js";
import { describeElement as element } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatInteger, formatList } from "./format.js";

function describeState({ condition, membership, node, shard }) {
  let text = describeCondition(condition).label;
  if (node.down_seconds !== null) text += ` for at least ${formatDuration(node.down_seconds)}`;
  if (membership !== "active" && membership !== condition) text += `, ${membership}`;
  if (shard.writer === node.name) text += node.state === "up" ? ", writer" : ", last writer";
  return node.drained ? `${text}, drained` : text;
}

function renderState(replica) {
  const { letter } = describeCondition(replica.condition);
  const symbol = element("span.cell", { class: replica.condition, "aria-hidden": true }, letter);
  return [symbol, describeState(replica)];
}

function formatIfReported(formatValue) {
  return (replica) => (hasReported(replica.node) ? formatValue(replica) : "–");
}

const COLUMNS = new Map([
  ["Node", ({ node }) => node.name],
  ["State", renderState],
  ["Rack", ({ node }) => node.rack],
  ["Missing parts", formatIfReported((replica) => formatInteger(replica.missing_parts))],
  ["In quarantine", formatIfReported((replica) => formatInteger(replica.quarantined_parts))],
  ["Free disk", formatIfReported(({ node }) => formatBytes(node.disk_available_bytes))],
  ["Version", ({ node }) => node.binary_version],
  ["URL", ({ node }) => node.http_url],
]);

function listNotes({ node, unavailable_parts }) {
  return [
    node.halt_reason !== null && `${node.name} has halted: ${node.halt_reason}`,
    unavailable_parts.length > 0 && `${node.name} cannot fetch ${formatList(unavailable_parts)}`,
  ].filter(Boolean);
}

export function renderDetails(shard, selectedKey) {
  const facts = [
    ...(shard.row_count === null
      ? ["size unknown"]
      : [
          formatCount(shard.row_count, "event"),
          formatCount(shard.part_count, "part"),
          formatBytes(shard.bytes),
        ]),
    `hashes ${shard.hash_range.first.slice(0, 4)}–${shard.hash_range.last.slice(0, 4)}`,
  ];
  const header = element(
    "tr",
    {},
    [...COLUMNS.keys()].map((name) => element("th", {}, name)),
  );
  const rows = shard.replicas.map((replica) => {
    const cells = [...COLUMNS.values()].map((render) => element("td", {}, render(replica)));
    return element("tr", { "aria-current": replica.key === selectedKey }, cells);
  });
  return [
    element(
      "div.toolbar",
      {},
      element("h3", {}, `Shard ${shard.id} ${shard.writable ? "accepts" : "refuses"} writes`),
      element("span.muted", {}, facts.join(" · ")),
      element("button", {}, "Close"),
    ),
    element("div.scroller", {}, element("table", {}, header, rows)),
    shard.replicas.flatMap(listNotes).map((note) => element("p.bad", {}, note)),
  ];
}
