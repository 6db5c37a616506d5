// Polls GET /v1/cluster while the page is visible, and asks for an API key if the node needs one.

import { HISTORY_SECONDS, updateCharts } from "./charts.js";
import { buildCluster } from "./cluster.js";
import { escapeControlCharacters, patchChildren } from "./dom.js";
import { formatClockTime, formatDuration } from "./format.js";
import { updateMap } from "./map.js";
import { formatSummary, renderPanels } from "./panels.js";
import { formatTitle, judgeCluster, judgeFailure, renderVerdict } from "./verdict.js";

const POLL_INTERVAL_MS = 2000;
const STALE_AGE_MS = 7000;
// A node whose coordinators hang needs up to 10 s to ask the other nodes instead.
const REQUEST_TIMEOUT_MS = 15000;
// A sample appears a few seconds after its time.
const HISTORY_OVERLAP_SECONDS = 10;
const KEY_ITEM_NAME = "waybill-api-key";

const getElement = (id) => document.getElementById(id);

// The last status, its time of arrival, and the reason why no later one has arrived.
let cluster = null;
let updateTimeMs = 0;
let failure = null;
// Of the polling loop. Null while the page waits for a key.
let abortController = null;
// By node name: the binary version with which that node first answered this page.
const servingVersions = new Map();

function isCurrent(ageMs) {
  return failure === null && cluster !== null && ageMs < STALE_AGE_MS;
}

function findVerdict(ageMs) {
  if (isCurrent(ageMs)) return judgeCluster(cluster);
  const reason = failure ?? { summary: `waiting for an answer from ${location.host}` };
  return judgeFailure(reason, cluster, ageMs / 1000);
}

// Also runs between responses, so that a request which hangs cannot leave the page green.
function redrawVerdict() {
  if (abortController === null) return;
  const ageMs = Date.now() - updateTimeMs;
  const verdict = findVerdict(ageMs);
  const isStale = !isCurrent(ageMs);
  patchChildren(getElement("verdict"), renderVerdict(verdict));
  document.body.classList.toggle("stale", isStale);
  const liveText = document.hidden ? "Paused" : "Live";
  const state = isStale ? `Stale for ${formatDuration(ageMs / 1000)}` : liveText;
  const freshness = cluster && `${state} · updated ${formatClockTime(updateTimeMs)}`;
  patchChildren(getElement("freshness"), freshness);
  const title = document.hidden ? "Paused" : escapeControlCharacters(formatTitle(verdict));
  document.title = `${title} · Waybill`;
}

// Each version of a node has its own scripts. Behind a load balancer, several nodes answer.
function reloadAfterVersionChange({ nodes, served_by }) {
  const node = nodes.find(({ name }) => name === served_by);
  if (node === undefined) return;
  if (!servingVersions.has(node.name)) servingVersions.set(node.name, node.binary_version);
  if (servingVersions.get(node.name) !== node.binary_version) location.reload();
}

function showStatus(status) {
  reloadAfterVersionChange(status);
  const newCluster = buildCluster(status, isCurrent(Date.now() - updateTimeMs) ? cluster : null);
  getElement("data").hidden = false;
  patchChildren(getElement("summary"), formatSummary(newCluster));
  updateMap(newCluster);
  updateCharts(newCluster, Date.now() - updateTimeMs);
  patchChildren(getElement("panels"), renderPanels(newCluster));
  cluster = newCluster;
  updateTimeMs = Date.now();
}

function askForKey(message) {
  abortController?.abort();
  abortController = null;
  cluster = null;
  sessionStorage.removeItem(KEY_ITEM_NAME);
  for (const id of ["dashboard", "data", "forget-key"]) getElement(id).hidden = true;
  for (const id of ["summary", "freshness"]) patchChildren(getElement(id));
  patchChildren(getElement("key-error"), message);
  getElement("key-form").hidden = false;
  getElement("key-input").focus();
  document.title = "Waybill";
}

// Asks only for the samples that the charts lack.
function computeHistorySeconds() {
  if (cluster === null || cluster.time === null) return HISTORY_SECONDS;
  const ageSeconds = Math.ceil(Math.abs(Date.now() - updateTimeMs) / 1000);
  return Math.min(ageSeconds + HISTORY_OVERLAP_SECONDS, HISTORY_SECONDS);
}

// Returns the failure, or null.
async function refreshStatus(signal) {
  const key = sessionStorage.getItem(KEY_ITEM_NAME);
  let response;
  let text;
  try {
    response = await fetch(`/v1/cluster?history=${computeHistorySeconds()}`, {
      headers: key === null ? {} : { Authorization: `Bearer ${key}` },
      cache: "no-store",
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    });
    text = await response.text();
  } catch {
    const detail = "The node or the network is down. The rest of the cluster may be running.";
    return { summary: `${location.host} does not answer`, detail };
  }
  try {
    const body = JSON.parse(text);
    if (response.ok) showStatus(body);
    else if (response.status === 401) askForKey(key === null ? null : body.error.message);
    else return { summary: `${location.host} cannot tell the status`, detail: body.error.message };
    return null;
  } catch (error) {
    const detail = `HTTP status ${response.status}: ${error.message}`;
    return { summary: `the answer from ${location.host} is not a cluster status`, detail };
  }
}

async function pollStatus(signal) {
  while (!signal.aborted) {
    const result = await refreshStatus(signal);
    if (signal.aborted) return;
    failure = result;
    redrawVerdict();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function restartPolling() {
  abortController?.abort();
  abortController = new AbortController();
  failure = null;
  getElement("key-form").hidden = true;
  getElement("dashboard").hidden = false;
  getElement("forget-key").hidden = sessionStorage.getItem(KEY_ITEM_NAME) === null;
  redrawVerdict();
  if (!document.hidden) pollStatus(abortController.signal);
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(KEY_ITEM_NAME, getElement("key-input").value.trim());
  event.target.reset();
  restartPolling();
});
getElement("forget-key").addEventListener("click", () => askForKey(null));
document.addEventListener("visibilitychange", () => abortController && restartPolling());
setInterval(() => document.hidden || redrawVerdict(), 1000);
restartPolling();
