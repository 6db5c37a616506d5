// The panels below the charts.

import {
  getUsedDiskFraction,
  groupByName,
  groupByVersion,
  hasReported,
  isDiskLow,
  sumBy,
} from "./cluster.js";
import { describeElement as element } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatInteger, formatList } from "./format.js";

const MAX_ROW_COUNT = 5;

function renderPanel(id, title, ...children) {
  return element("section.panel", { id }, element("h2", {}, title), children);
}

function renderNote(...children) {
  return element("p.muted", {}, children);
}

// A row has a name on the left and a value on the right.
function renderRow(name, value, className = null) {
  const valueElement = element("span.value", { class: className }, value);
  return element("p.pair", {}, element("span.name", {}, name), valueElement);
}

function renderLimitedRows(items, renderItem, maxCount = MAX_ROW_COUNT) {
  const omittedCount = items.length - maxCount;
  const rows = items.slice(0, maxCount).map(renderItem);
  return [rows, omittedCount > 0 && renderNote(`and ${formatInteger(omittedCount)} more`)];
}

function formatAge(cluster, time) {
  return formatDuration((Date.parse(cluster.time) - Date.parse(time)) / 1000);
}

function formatRequest({ id, kind, shards, node, target_node, directory }) {
  const action = kind.replace(/_node$/, "").replaceAll("_", " ");
  const words = [action, shards.join(", "), node, target_node && "→", target_node, directory];
  return `#${id} ${words.filter(Boolean).join(" ")}`;
}

function renderRunningOperation(operation) {
  const { steps, copied_bytes, remaining_bytes, bytes_per_second, remaining_seconds } = operation;
  const doneCount = steps.filter((step) => step.done).length;
  const totalBytes = copied_bytes + remaining_bytes;
  const facts = [
    operation.state !== "running" && operation.state,
    `step ${Math.min(doneCount + 1, steps.length)} of ${steps.length}`,
    totalBytes > 0 && `${formatBytes(copied_bytes)} of ${formatBytes(totalBytes)}`,
    bytes_per_second > 0 && `${formatBytes(bytes_per_second)}/s`,
    remaining_seconds > 0 && `${formatDuration(remaining_seconds)} left`,
  ];
  const fraction = totalBytes > 0 ? copied_bytes / totalBytes : doneCount / (steps.length || 1);
  const request = formatRequest(operation);
  return element(
    "div.operation",
    {},
    renderRow(element("b", {}, request), `${Math.floor(fraction * 100)}%`),
    element("progress", { value: fraction, "aria-label": request }),
    renderNote(facts.filter(Boolean).join(" · ")),
    operation.activity !== null && renderNote(operation.activity),
  );
}

function renderOperations(cluster) {
  const renderFinishedOperation = (operation) => {
    const outcome = `${operation.state} ${formatAge(cluster, operation.finish_time)} ago`;
    return [
      renderRow(formatRequest(operation), outcome, operation.error === null ? "muted" : "bad"),
      operation.error !== null && renderNote(operation.error),
    ];
  };
  const idleText = cluster.time === null ? "Unknown without a coordinator." : "None is running.";
  return renderPanel(
    "operations",
    "Operations",
    cluster.operations.length === 0 && renderNote(idleText),
    renderLimitedRows(cluster.operations, renderRunningOperation),
    cluster.finished_operations.slice(0, MAX_ROW_COUNT).map(renderFinishedOperation),
  );
}

function renderRacks({ nodes }) {
  const isUp = (node) => node.state === "up";
  const isComplete = ([, members]) => Number(members.every(isUp));
  const racks = [...groupByName(nodes, (node) => node.rack)];
  racks.sort((left, right) => isComplete(left) - isComplete(right));
  const renderRack = ([rack, members]) => {
    const text = `${members.filter(isUp).length} of ${members.length} up`;
    return renderRow(rack, text, !members.every(isUp) && "bad");
  };
  const renderNames = (label, isMatch) => {
    const names = nodes.filter(isMatch).map((node) => node.name);
    return names.length > 0 && renderNote(`${label}: ${formatList(names)}`);
  };
  return renderPanel(
    "nodes",
    "Nodes",
    renderLimitedRows(racks, renderRack),
    renderNames("Spare", (node) => node.replicaCount === 0 && !node.drained),
    renderNames("Drained", (node) => node.drained),
  );
}

function renderCoordinators({ coordinators, etcd_members }) {
  const getStateClass = (state) => !["up", "unknown"].includes(state) && "bad";
  const rows = coordinators.map(({ name, rack, state, active }) => {
    const role = active ? "up, active" : "up, standby";
    const label = [name, " ", element("span.muted", {}, rack)];
    return renderRow(label, state === "up" ? role : state, getStateClass(state));
  });
  const memberRows = etcd_members.map(({ name, member_name, state }) =>
    renderRow(
      [member_name, " ", element("span.muted", {}, `etcd ${name}`)],
      state === "no_quorum" ? "running, no quorum" : state,
      getStateClass(state),
    ),
  );
  return renderPanel("coordinators", "Coordinators", rows, memberRows);
}

function renderDisks({ nodes }) {
  const measured = nodes.filter((node) => getUsedDiskFraction(node) !== null);
  const getRank = (node) =>
    Number(node.disk_full) + Math.round(getUsedDiskFraction(node) * 100) / 100;
  measured.sort((left, right) => getRank(right) - getRank(left));
  const renderDisk = (node) => {
    const fraction = getUsedDiskFraction(node);
    const free = `${formatBytes(node.disk_available_bytes)} free`;
    const text = `${node.disk_full ? "full" : `${Math.round(fraction * 100)}% used`}, ${free}`;
    const className = (node.disk_full || isDiskLow(node)) && "bad";
    const attributes = { class: className, value: fraction.toFixed(3), "aria-hidden": true };
    return [renderRow(node.name, text, className), element("progress.thin", attributes)];
  };
  const rows = measured.slice(0, 3).map(renderDisk);
  return renderPanel("disks", "Fullest disks", rows.length > 0 ? rows : renderNote("No reports."));
}

function renderQuarantine({ nodes }) {
  const affected = nodes.filter((node) => node.quarantined_parts > 0);
  affected.sort((left, right) => right.quarantined_parts - left.quarantined_parts);
  const renderNode = (node) =>
    renderRow(node.name, formatCount(node.quarantined_parts, "entry", "entries"));
  const silentNames = nodes.filter((node) => !hasReported(node)).map((node) => node.name);
  const emptyText = silentNames.length === 0 ? "Empty on every node." : "Empty on the other nodes.";
  return renderPanel(
    "quarantine",
    "Quarantine",
    renderLimitedRows(affected, renderNode),
    silentNames.length > 0 && renderNote(`Unknown on ${formatList(silentNames)}.`),
    affected.length > 0
      ? renderNote(element("code", {}, "waybill quarantine list"), " gives the reasons.")
      : silentNames.length < nodes.length && renderNote(emptyText),
  );
}

function renderVersions(cluster) {
  const groups = [...groupByVersion(cluster)];
  const renderGroup = ([version, processes]) => [
    renderRow(`Binary ${version}`, formatCount(processes.length, "process", "processes")),
    groups.length > 1 && renderNote(formatList(processes.map((process) => process.name))),
  ];
  return renderPanel(
    "versions",
    "Versions",
    renderRow("Cluster version", cluster.cluster_version),
    cluster.upgrade?.can_finalize === true &&
      renderRow("Ready to finalize", `version ${cluster.upgrade.target_version}`),
    renderLimitedRows(groups, renderGroup),
  );
}

// A backup has the events that were acknowledged before its start.
function renderLastBackup(cluster) {
  if (cluster.time === null) return renderRow("Last backup", "unknown");
  const backups = cluster.finished_operations.filter(
    ({ kind, state }) => kind === "backup" && state === "done",
  );
  if (backups.length === 0) return renderRow("Last backup", "none on record");
  const last = backups.find(({ backup }) => !backup.lookup_error);
  if (last === undefined) {
    return [
      renderRow("Last backup", "not found"),
      renderNote(backups[0].backup.lookup_error),
      renderNote(element("code", {}, "waybill backup list"), " also shows those not on record."),
    ];
  }
  const { events, bytes } = last.backup;
  return [
    renderRow("Last backup", `${formatAge(cluster, last.start_time)} old`),
    renderNote(`${formatCount(events, "event")}, ${formatBytes(bytes)}, in ${last.directory}`),
  ];
}

function renderDataLifetime(cluster) {
  const { duration, cutoff } = cluster.retention;
  return renderPanel(
    "lifetime",
    "Backups and retention",
    renderLastBackup(cluster),
    renderRow("Retention", duration),
    cutoff &&
      renderNote(`Events before ${cutoff.slice(0, 16).replace("T", " ")} UTC have expired.`),
  );
}

export function renderPanels(cluster) {
  return [
    renderOperations,
    renderRacks,
    renderCoordinators,
    renderDisks,
    renderQuarantine,
    renderDataLifetime,
    renderVersions,
  ].map((render) => render(cluster));
}

function formatTotals(shards) {
  if (shards.some((shard) => shard.row_count === null)) return ["size unknown"];
  const rowCount = sumBy(shards, (shard) => shard.row_count);
  return [formatCount(rowCount, "event"), formatBytes(sumBy(shards, (shard) => shard.bytes))];
}

export function formatSummary({ cluster_id, nodes, shards }) {
  return [
    `cluster ${cluster_id}`,
    formatCount(shards.length, "shard"),
    formatCount(nodes.length, "node"),
    ...formatTotals(shards),
  ].join(" · ");
}
