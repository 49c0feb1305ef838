// Columns from writers to readers. Every pass is linear or a sort, since a connector may have 30,000 channels.

const ROW = 58;
const NARROWEST_COLUMN = 96;
const WIDEST_COLUMN = 900;
const FOLD_ROOM = 90;
const SWEEPS = 5;

/** @typedef {{vertex: Vertex, next: Place[], previous: Place[], column: number, finished: number}} Place */

/**
 * Gives each vertex its position.
 * @param {Graph} graph
 */
export function layOut(graph) {
  const columns = inColumns(acyclicOrder(graph));
  const row = columns.every((column) => column.length < 8) ? 1.6 * ROW : ROW;
  for (const column of columns) {
    column.forEach((place, index) => {
      place.vertex.y = (index - column.length / 2) * row;
    });
  }
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    const forwards = sweep % 2 === 0;
    for (const column of forwards ? columns : [...columns].reverse()) {
      align(column, forwards ? "previous" : "next", row);
    }
  }
  let x = 0;
  for (const column of columns) {
    const room = column.some((place) => place.vertex.kind === "fold") ? FOLD_ROOM / 2 : 0;
    let climb = 0;
    for (const place of column) {
      place.vertex.x = x + room;
      for (const next of place.next.filter((other) => other.column === place.column + 1)) {
        climb = Math.max(climb, Math.abs(next.vertex.y - place.vertex.y));
      }
    }
    x += 2 * room + Math.min(WIDEST_COLUMN, NARROWEST_COLUMN + 0.8 * climb);
  }
}

/**
 * Orders the vertices so that edges point forwards, and drops those that would close a cycle.
 * @param {Graph} graph
 */
function acyclicOrder(graph) {
  /** @type {Map<Vertex, Place>} */
  const places = new Map(
    graph.vertices.map((vertex) => [vertex, { vertex, next: [], previous: [], column: 0, finished: -1 }]),
  );
  for (const edge of graph.edges) {
    places.get(edge.from)?.next.push(/** @type {Place} */ (places.get(edge.to)));
  }
  const all = [...places.values()];
  const seen = new Set();
  let finished = 0;
  for (const root of [...all.filter((place) => place.vertex.operation === "put"), ...all]) {
    const stack = seen.has(root) ? [] : [{ place: root, edge: 0 }];
    seen.add(root);
    for (let top = stack.at(-1); top; top = stack.at(-1)) {
      const next = top.place.next[top.edge++];
      if (!next) {
        top.place.finished = finished++;
        stack.pop();
      } else if (!seen.has(next)) {
        seen.add(next);
        stack.push({ place: next, edge: 0 });
      }
    }
  }
  for (const place of all) {
    place.next = place.next.filter((next) => next.finished < place.finished);
    for (const next of place.next) next.previous.push(place);
  }
  return all;
}

/** @param {Place[]} places */
function inColumns(places) {
  const ordered = [...places].sort((left, right) => right.finished - left.finished);
  for (const place of ordered) {
    for (const next of place.next) next.column = Math.max(next.column, place.column + 1);
  }
  // What only feeds something far along moves up beside it.
  for (const place of ordered.reverse()) {
    if (place.next.length > place.previous.length) {
      place.column = place.next.reduce((least, next) => Math.min(least, next.column), Infinity) - 1;
    }
  }
  /** @type {Place[][]} */
  const columns = [];
  for (const place of places) {
    columns[place.column] ??= [];
    columns[place.column].push(place);
  }
  return columns.filter(Boolean);
}

/**
 * Puts each vertex of a column as near to the mean of its neighbours as the others leave room for.
 * @param {Place[]} column
 * @param {"previous" | "next"} side
 * @param {number} row
 */
function align(column, side, row) {
  for (const place of column.filter((candidate) => candidate[side].length > 0)) {
    place.vertex.y = place[side].reduce((sum, other) => sum + other.vertex.y, 0) / place[side].length;
  }
  column.sort((left, right) => left.vertex.y - right.vertex.y);
  // Neighbours that would overlap merge into a block, which sits at the mean of their wishes.
  /** @type {{size: number, offset: number}[]} */
  const blocks = [];
  column.forEach((place, index) => {
    const block = { size: 1, offset: place.vertex.y - index * row };
    for (let above = blocks.at(-1); above && above.offset > block.offset; above = blocks.at(-1)) {
      block.offset = (above.offset * above.size + block.offset * block.size) / (above.size + block.size);
      block.size += above.size;
      blocks.pop();
    }
    blocks.push(block);
  });
  let index = 0;
  for (const block of blocks) {
    for (const end = index + block.size; index < end; index++) {
      column[index].vertex.y = block.offset + index * row;
    }
  }
}
