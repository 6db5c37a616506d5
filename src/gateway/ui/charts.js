// Throughput and latency: the current values, and their history as line charts.

import { describeElement as element, patchChildren } from "./dom.js";
import { formatClockTime, formatLatency, formatShortNumber } from "./format.js";

export const HISTORY_SECONDS = 300;
const HISTORY_MS = HISTORY_SECONDS * 1000;
// Samples are two seconds apart. A longer distance means that no coordinator received reports.
const MAX_SAMPLE_DISTANCE_MS = 3000;
const PLOT_HEIGHT = 100;

const ERROR_SERIES = { member: "errors_per_second", label: "errors/s", className: "errors" };
const LATENCY_SERIES = [
  { member: "p99_ms", label: "p99", className: "primary" },
  { member: "p50_ms", label: "p50", className: "secondary" },
];

function describeRateChart(title, kind, member, label) {
  const series = [{ member, label, className: "primary" }, ERROR_SERIES];
  return { title, kind, series, formatValue: formatShortNumber };
}

function describeLatencyChart(title, kind) {
  return { title, kind, series: LATENCY_SERIES, formatValue: formatLatency };
}

const CHARTS = [
  describeRateChart("Writes", "writes", "events_per_second", "events/s"),
  describeLatencyChart("Write latency", "writes"),
  describeRateChart("Lookups", "lookups", "requests_per_second", "lookups/s"),
  describeLatencyChart("Lookup latency", "lookups"),
];

const container = document.getElementById("charts");
let samples = [];
let currentTraffic = null;
// By the coordinator's clock, so that the browser's clock may be wrong.
let endTimeMs = 0;
// The position of the pointer in a plot, from 0 to 1, or null.
let pointerFraction = null;

function getX(timeMs) {
  return ((timeMs - endTimeMs + HISTORY_MS) / 1000).toFixed(1);
}

// The limit and its half are round numbers.
function computeAxisLimit(maxValue) {
  if (maxValue === 0) return 1;
  const unit = 10 ** Math.floor(Math.log10(maxValue));
  return unit * [1.2, 2, 3, 4, 6, 8, 10].find((factor) => factor * unit > maxValue);
}

// The line breaks where values are absent. A zero-length segment draws a single value as a dot.
function buildPath(getValue, limit) {
  let previousTimeMs = -Infinity;
  const segments = samples.map((sample) => {
    const value = getValue(sample);
    if (value === null) return "";
    const point = `${getX(sample.timeMs)} ${(PLOT_HEIGHT * (1 - value / limit)).toFixed(1)}`;
    const isConnected = sample.timeMs - previousTimeMs <= MAX_SAMPLE_DISTANCE_MS;
    previousTimeMs = sample.timeMs;
    return isConnected ? `L${point}` : `M${point}h0`;
  });
  return segments.join("");
}

function renderPlot({ title, kind, series, formatValue }, pointedSample) {
  // An error rate of zero is no line.
  const getValue = (sample, entry) => {
    const value = sample[kind][entry.member];
    return entry === ERROR_SERIES && value === 0 ? null : value;
  };
  const values = samples.flatMap((sample) => series.map((entry) => getValue(sample, entry)));
  const limit = computeAxisLimit(Math.max(0, ...values));
  const lines = series.map((entry) => {
    const path = buildPath((sample) => getValue(sample, entry), limit);
    return element("path", { class: entry.className, d: path || null });
  });
  const gridPath = [0, 0.5, 1].map((level) => `M0 ${level * PLOT_HEIGHT}H${HISTORY_SECONDS}`);
  const attributes = {
    viewBox: `0 0 ${HISTORY_SECONDS} ${PLOT_HEIGHT}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `${title} in the last ${HISTORY_SECONDS / 60} minutes`,
  };
  const renderLabels = (labels) => labels.map((label) => element("span", {}, label));
  const cursor = pointedSample && `M${getX(pointedSample.timeMs)} 0V${PLOT_HEIGHT}`;
  return element(
    "div.plot",
    {},
    element("div.y-axis", {}, renderLabels([formatValue(limit), formatValue(limit / 2), "0"])),
    element(
      "svg",
      attributes,
      element("path.grid", { d: gridPath.join("") }),
      lines.reverse(),
      cursor && element("path.cursor", { d: cursor }),
    ),
    element("div.x-axis", {}, renderLabels([`${HISTORY_SECONDS / 60} min ago`, "now"])),
  );
}

function renderChart(chart, pointedSample) {
  const traffic = pointedSample ?? currentTraffic;
  const figures = chart.series.map((entry) => {
    const value = traffic?.[chart.kind][entry.member] ?? null;
    if (entry === ERROR_SERIES && !value) return null;
    const number = element("b", {}, value === null ? "n/a" : chart.formatValue(value));
    return element("span.figure", { class: entry.className }, number, " ", entry.label);
  });
  const currentPeriod = traffic === null ? "no current data" : "last 10 s";
  const period = pointedSample ? formatClockTime(pointedSample.timeMs) : currentPeriod;
  return element(
    "section.panel.chart",
    {},
    element("div.toolbar", {}, element("h2", {}, chart.title), element("span.muted", {}, period)),
    element("p.figures", {}, figures),
    renderPlot(chart, pointedSample),
  );
}

function findPointedSample() {
  if (pointerFraction === null) return undefined;
  const timeMs = endTimeMs - (1 - pointerFraction) * HISTORY_MS;
  return samples.find((sample) => Math.abs(sample.timeMs - timeMs) <= MAX_SAMPLE_DISTANCE_MS / 2);
}

function redrawCharts() {
  const pointedSample = findPointedSample();
  patchChildren(
    container,
    CHARTS.map((chart) => renderChart(chart, pointedSample)),
  );
}

// A response has only the recent samples, and none while no coordinator answers.
export function updateCharts(cluster, elapsedMs) {
  endTimeMs = cluster.time === null ? endTimeMs + elapsedMs : Date.parse(cluster.time);
  currentTraffic = cluster.traffic;
  const recent = cluster.traffic_history.map((sample) => {
    return { ...sample, timeMs: Date.parse(sample.time) };
  });
  const earlier = samples.filter((sample) => sample.timeMs < (recent[0]?.timeMs ?? endTimeMs));
  samples = [...earlier, ...recent].filter((sample) => sample.timeMs >= endTimeMs - HISTORY_MS);
  redrawCharts();
}

function trackPointer(event) {
  const box = event.target.closest("svg")?.getBoundingClientRect();
  const fraction = box === undefined ? null : (event.clientX - box.left) / box.width;
  if (fraction === pointerFraction) return;
  pointerFraction = fraction;
  redrawCharts();
}

container.addEventListener("pointermove", trackPointer);
container.addEventListener("pointerleave", trackPointer);
