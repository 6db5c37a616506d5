// Turns the cluster's problems, and what only the page watches, into the lines of the banner. A
// cause has a level, a summary for the headline, and an optional detail.

import { groupByVersion, hasReported, isDiskLow, sumBy } from "./cluster.js";
import { formatCount, shortenName } from "./format.js";

// From the worst to the best. A notice leaves the verdict "Healthy".
const LEVELS = ["outage", "degraded", "unknown", "changing", "notice"];
const FAILED_OPERATION_NOTICE_MS = 3600 * 1000;
const MIN_NOTABLE_ERROR_FRACTION = 0.01;
// A sample covers 2 s, and the nodes' reports spread an error over up to 1 s more.
const SAMPLE_SPAN_MS = 3000;

function* findProblemCauses({ problems }) {
  for (const { severity, summary, detail, remedy } of problems) {
    yield { level: severity, summary, detail: [detail, remedy].filter(Boolean).join(" ") };
  }
}

// Uses only the newest sample, and only if no outage can have caused its errors.
function* findTrafficCauses({ traffic, traffic_history, outageEndTimeMs }) {
  const sample = traffic && traffic_history.at(-1);
  if (!sample || Date.parse(sample.time) - SAMPLE_SPAN_MS < outageEndTimeMs) return;
  for (const kind of ["writes", "lookups"]) {
    const { requests_per_second, errors_per_second } = sample[kind];
    const fraction = errors_per_second / (requests_per_second + errors_per_second);
    if (fraction >= MIN_NOTABLE_ERROR_FRACTION) {
      yield {
        level: "degraded",
        summary: `${Math.round(fraction * 100)}% of ${kind} fail`,
        detail: `Repeat one of the ${kind}; its error names the cause. After a 429, lower the load.`,
      };
    }
  }
}

function* findNotices(cluster) {
  const nodes = cluster.nodes.filter((node) => !node.disk_full && isDiskLow(node));
  if (nodes.length > 0) {
    const subject =
      nodes.length === 1 ? `${shortenName(nodes[0].name)} has` : `${nodes.length} nodes have`;
    yield { level: "notice", summary: `${subject} little disk space` };
  }
  for (const { id, state, error, finish_time } of cluster.finished_operations) {
    const ageMs = Date.parse(cluster.time) - Date.parse(finish_time);
    if (state !== "failed" || ageMs > FAILED_OPERATION_NOTICE_MS) continue;
    const summary = `operation ${id} failed`;
    yield { level: "notice", summary, detail: error };
  }
  const entryCount = sumBy(cluster.nodes, (node) => node.quarantined_parts);
  if (entryCount > 0) {
    const text = formatCount(entryCount, "quarantine entry", "quarantine entries");
    const isComplete = cluster.nodes.every(hasReported);
    yield { level: "notice", summary: isComplete ? text : `at least ${text}` };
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
  const finders = [findProblemCauses, findTrafficCauses, findNotices];
  const causes = finders.flatMap((find) => [...find(cluster)]);
  return causes.sort((left, right) => LEVELS.indexOf(left.level) - LEVELS.indexOf(right.level));
}
