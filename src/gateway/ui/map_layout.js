// Arranges shards and replicas as bands of rows. A row has a label and cells; a cell is a shard, a
// replica or null.

import { groupByName } from "./cluster.js";

// With more racks, a matrix of shards by racks would be tall and mostly empty.
const MAX_MATRIX_ROW_COUNT = 16;

// Returns equally long chunks of at most maxLength, so that no short last one remains.
function splitEvenly(items, maxLength) {
  const length = Math.ceil(items.length / Math.ceil(items.length / maxLength));
  const chunks = [];
  for (let index = 0; index < items.length; index += length) {
    chunks.push(items.slice(index, index + length));
  }
  return chunks;
}

function groupByRack(shards) {
  const replicas = shards.flatMap((shard) => shard.replicas);
  return groupByName(replicas, (replica) => replica.node.rack);
}

// A shard is a column. A rack has a second row where it holds two replicas of one shard; a
// replica that is moving takes that row, so that the others stay in place.
function buildMatrixBand(shards) {
  const rows = [{ label: "shard", isHeader: true, cells: shards }];
  const isMoving = (replica) => Number(replica.membership !== "active");
  for (const [rack, replicas] of groupByRack(shards)) {
    const columns = shards.map(() => []);
    for (const replica of replicas.sort((left, right) => isMoving(left) - isMoving(right))) {
      columns[shards.indexOf(replica.shard)].push(replica);
    }
    const rowCount = Math.max(...columns.map((column) => column.length));
    for (let index = 0; index < rowCount; index += 1) {
      const cells = columns.map((column) => column[index] ?? null);
      rows.push({ label: rack, isContinuation: index > 0, cells });
    }
  }
  return rows;
}

// The shards that refuse writes, and then the replicas of each rack without gaps.
function buildPackedBands(shards, columnCount) {
  const buildRows = (label, items, isHeader) =>
    splitEvenly(items, columnCount).map((cells, index) => {
      return { label, isHeader, isContinuation: index > 0, cells };
    });
  const rackRows = [...groupByRack(shards)].flatMap(([rack, items]) => buildRows(rack, items));
  const unwritable = shards.filter((shard) => !shard.writable);
  return [buildRows("no writes", unwritable, true), rackRows].filter((rows) => rows.length > 0);
}

export function layOutMap(shards, columnCount) {
  if (shards.length === 0) return [];
  const rackCount = groupByRack(shards).size;
  const bands = splitEvenly(shards, columnCount);
  const isMatrix = rackCount <= 4 || rackCount * bands.length <= MAX_MATRIX_ROW_COUNT;
  return isMatrix ? bands.map(buildMatrixBand) : buildPackedBands(shards, columnCount);
}

// Returns the nearest cell from the one with key in the direction of an arrow key, or undefined.
export function findNeighbor(bands, key, rowStep, columnStep) {
  const rows = bands.flat().map((row) => row.cells);
  const hasKey = (cell) => cell?.key === key;
  let rowIndex = rows.findIndex((cells) => cells.some(hasKey));
  let columnIndex = rows[rowIndex].findIndex(hasKey);
  while (true) {
    rowIndex += rowStep;
    columnIndex += columnStep;
    const cells = rows[rowIndex];
    const cell = cells?.[rowStep === 0 ? columnIndex : Math.min(columnIndex, cells.length - 1)];
    if (cell !== null) return cell;
  }
}
