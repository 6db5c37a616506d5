// The health map, its legend and filters, and the selection.

import { CONDITIONS, describeCondition } from "./cluster.js";
import { renderDetails } from "./details.js";
import { describeElement as element, patchChildren } from "./dom.js";
import { formatInteger, formatList, omitCommonPrefix } from "./format.js";
import { findNeighbor, layOutMap } from "./map_layout.js";

const ARROW_STEPS = new Map([
  ["ArrowLeft", [0, -1]],
  ["ArrowRight", [0, 1]],
  ["ArrowUp", [-1, 0]],
  ["ArrowDown", [1, 0]],
]);
// Above this, the cells are small and only some shard ids are shown.
const MAX_SPACIOUS_SHARD_COUNT = 144;
const LABEL_CHARACTER_WIDTH_PX = 7.5;

const map = document.getElementById("map");
const details = document.getElementById("details");
const problemFilter = document.getElementById("problem-filter");
const textFilter = document.getElementById("text-filter");

let cluster = null;
let bands = [];
let selectedKey = null;

function hasProblem(shard) {
  const isAffected = (replica) => replica.condition !== "ready" || replica.quarantined_parts > 0;
  return !shard.writable || shard.replicas.some(isAffected);
}

function matchesText({ name, rack }, text) {
  return name.toLowerCase().includes(text) || rack.toLowerCase().includes(text);
}

// A number selects the shard and the nodes that have exactly that number, if there are any.
function filterByText(shards, text) {
  const hasNode = (shard, isMatch) => shard.replicas.some(({ node }) => isMatch(node.name));
  const hasNumber = (name) => name.match(/\d+/g)?.map(Number).includes(Number(text));
  const numbered = /^\d+$/.test(text)
    ? shards.filter((shard) => shard.id === Number(text) || hasNode(shard, hasNumber))
    : [];
  if (numbered.length > 0) return numbered;
  return shards.filter((shard) => shard.replicas.some(({ node }) => matchesText(node, text)));
}

function getFilterText() {
  return textFilter.value.trim().toLowerCase();
}

function describeEmptyMap() {
  const text = getFilterText();
  const isMatch = (node) => text !== "" && node.replicaCount === 0 && matchesText(node, text);
  const names = cluster.nodes.filter(isMatch).map(({ name }) => name);
  if (names.length === 0) return "No shard matches the filter.";
  return `${formatList(names)} ${names.length === 1 ? "holds" : "hold"} no replica.`;
}

function listShownShards() {
  const shards = filterByText(cluster.shards, getFilterText());
  return problemFilter.checked ? shards.filter(hasProblem) : shards;
}

function describeCell(cell) {
  if (cell.replicas !== undefined) {
    const label = `Shard ${cell.id}: ${cell.writable ? "accepts" : "refuses"} writes`;
    return { label, text: cell.id, classNames: ["shard", !cell.writable && "unwritable"] };
  }
  const { letter, label } = describeCondition(cell.condition);
  const marks = [cell.isWriter && "writer", cell.quarantined_parts > 0 && "quarantine"];
  const labels = [label, ...marks.filter(Boolean)].join(", ");
  return {
    label: `Shard ${cell.shard.id} on ${cell.node.name}: ${labels}`,
    text: letter,
    classNames: ["cell", cell.condition, ...marks],
  };
}

// The map is one tab stop, at focusKey.
function renderCell(cell, selectedShard, focusKey) {
  if (cell === null) return element("span", {});
  const { label, text, classNames } = describeCell(cell);
  if ((cell.shard ?? cell) === selectedShard) classNames.push("related");
  const attributes = {
    class: classNames.filter(Boolean).join(" "),
    title: label,
    tabindex: cell.key === focusKey ? 0 : -1,
    "aria-label": label,
    "aria-current": cell.key === selectedKey,
    "data-key": cell.key,
  };
  return element("button", attributes, text);
}

// Returns the text of each rack, and widens the labels until those are distinct.
function fitLabels() {
  map.style.removeProperty("--label-width");
  const minLength = Math.floor(getPixels("--label-width") / LABEL_CHARACTER_WIDTH_PX);
  const maxLength = Math.floor(map.clientWidth / 3 / LABEL_CHARACTER_WIDTH_PX);
  const racks = [...new Set(cluster.replicas.map(({ node }) => node.rack))];
  for (let length = minLength; ; length += 1) {
    const texts = racks.map((rack) => omitCommonPrefix(rack, racks, length));
    // The style sheet replaces the end of a longer text by an ellipsis.
    const clipText = (text) => (text.length > length ? text.slice(0, length - 1) : text);
    if (new Set(texts.map(clipText)).size < racks.length && length < maxLength) continue;
    if (length > minLength) {
      // The margin is for the ellipsis, which is wider than other characters.
      map.style.setProperty("--label-width", `${(length + 2) * LABEL_CHARACTER_WIDTH_PX}px`);
    }
    return new Map(racks.map((rack, index) => [rack, texts[index]]));
  }
}

function renderBands(selectedShard, rackTexts) {
  if (bands.length === 0) return element("p.muted", {}, describeEmptyMap());
  const cells = bands.flat().flatMap((row) => row.cells);
  const focusKey = (cells.find((cell) => cell?.key === selectedKey) ?? cells[0]).key;
  const renderRow = (row) =>
    element(
      "div.row",
      { class: row.isHeader && "header" },
      element(
        "span.label",
        { class: row.isContinuation && "muted", title: row.label },
        row.isHeader ? row.label : rackTexts.get(row.label),
      ),
      row.cells.map((cell) => renderCell(cell, selectedShard, focusKey)),
    );
  return bands.map((rows) => element("div.band", {}, rows.map(renderRow)));
}

function renderLegend() {
  const renderItem = (className, letter, label, count) =>
    element(
      "li",
      {},
      element("span.cell", { class: className, "aria-hidden": true }, letter),
      count !== undefined && element("b", {}, formatInteger(count)),
      label,
    );
  const countMatches = (isMatch) => cluster.replicas.filter(isMatch).length;
  const items = [...CONDITIONS].map(([condition, { letter, label }]) => {
    const count = countMatches((replica) => replica.condition === condition);
    return count > 0 && renderItem(condition, letter, label, count);
  });
  const quarantineCount = countMatches((replica) => replica.quarantined_parts > 0);
  return [
    items,
    quarantineCount > 0 && renderItem("ready quarantine", "", "with quarantine", quarantineCount),
    renderItem("ready writer", "", "writer"),
  ];
}

// The style sheet sets the sizes, which depend on the density and the pointing device.
function getPixels(propertyName) {
  return parseFloat(getComputedStyle(map).getPropertyValue(propertyName));
}

function countColumns() {
  const width = map.clientWidth - getPixels("--label-width");
  return Math.max(Math.floor(width / (getPixels("--min-cell-width") + getPixels("--gap"))), 1);
}

function focusCell(key, options) {
  map.querySelector(`[data-key="${CSS.escape(key)}"]`)?.focus(options);
}

function redrawMap() {
  if (cluster === null) return;
  const shards = listShownShards();
  map.classList.toggle("dense", shards.length > MAX_SPACIOUS_SHARD_COUNT);
  const rackTexts = fitLabels();
  bands = layOutMap(shards, countColumns());
  const columnCount = Math.max(1, ...bands.flat().map((row) => row.cells.length));
  map.style.setProperty("--column-count", columnCount);

  // The selection falls back to the shard when its replica has been released.
  const selectedShard = cluster.shards.find((shard) => shard.key === selectedKey?.split("/")[0]);
  if (!selectedShard?.replicas.some((replica) => replica.key === selectedKey)) {
    selectedKey = selectedShard?.key ?? null;
  }
  const hadFocus = map.contains(document.activeElement);
  patchChildren(map, renderBands(selectedShard, rackTexts));
  patchChildren(document.getElementById("legend"), renderLegend());
  patchChildren(details, selectedShard && renderDetails(selectedShard, selectedKey));
  details.hidden = selectedShard === undefined;
  if (hadFocus && selectedKey !== null) focusCell(selectedKey, { preventScroll: true });
}

function selectCell(key) {
  if (key === undefined || key === selectedKey) return;
  selectedKey = key;
  redrawMap();
  // The details may have opened over the cell.
  map.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest" });
}

// The focus would otherwise be lost with the button. Focusing a cell selects it, so that is first.
function closeDetails() {
  focusCell(selectedKey, { preventScroll: true });
  selectCell(null);
}

function handleKey(event) {
  const key = event.target.dataset.key;
  if (event.key === "Escape") selectCell(null);
  if (key === undefined || !ARROW_STEPS.has(event.key) || event.altKey || event.metaKey) return;
  event.preventDefault();
  const neighbor = findNeighbor(bands, key, ...ARROW_STEPS.get(event.key));
  if (neighbor !== undefined) focusCell(neighbor.key);
}

export function updateMap(newCluster) {
  cluster = newCluster;
  redrawMap();
}

// Safari does not focus a button on a click.
for (const type of ["focusin", "click"]) {
  map.addEventListener(type, (event) => selectCell(event.target.dataset.key));
}
map.addEventListener("keydown", handleKey);
details.addEventListener("click", (event) => event.target.matches("button") && closeDetails());
details.addEventListener("keydown", (event) => event.key === "Escape" && closeDetails());
for (const filter of [problemFilter, textFilter]) filter.addEventListener("input", redrawMap);
addEventListener("resize", redrawMap);
