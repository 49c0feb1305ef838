// Finds each label of the picture a place where it covers no other, and no node or buffer.

/** The side of the squares by which what is taken is looked up. */
const CELL = 64;
const GAP = 2;

/** @typedef {{left: number, top: number, width: number, height: number}} Box */

/** What one frame has drawn so far. */
export class Space {
  /** @type {Map<string, Box[]>} */
  #cells = new Map();

  /** @param {Box} box */
  take(box) {
    for (const cell of cellsOf(box)) {
      this.#cells.get(cell)?.push(box) ?? this.#cells.set(cell, [box]);
    }
  }

  /**
   * Takes the first of these places that is free. A label that has none is left out until the user zooms in.
   * @param {Box[]} places
   */
  takeFirst(places) {
    const free = places.find((box) =>
      cellsOf(box).every((cell) => !this.#cells.get(cell)?.some((other) => meet(box, other))),
    );
    if (free) this.take(free);
    return free;
  }
}

/**
 * @param {{x: number, y: number}} middle
 * @param {number} width
 * @param {number} height
 * @returns {Box}
 */
export function boxAround({ x, y }, width, height) {
  return { left: x - width / 2, top: y - height / 2, width, height };
}

/**
 * The places beside a mark for a label of that size, on the sides in the order given, and then a line further out.
 * @param {Box} mark
 * @param {number} width
 * @param {number} height
 * @param {("left" | "right" | "above" | "below")[]} sides
 */
export function placesBeside(mark, width, height, sides) {
  const [x, y] = [mark.left + mark.width / 2, mark.top + mark.height / 2];
  const [across, down] = [(mark.width + width) / 2 + 2 * GAP, (mark.height + height) / 2 + 2 * GAP];
  const offsets = { left: [-across, 0], right: [across, 0], above: [0, -down], below: [0, down] };
  const corners = [-1, 1].flatMap((side) => [-down, down].map((dy) => [(side * width) / 2, dy]));
  return [...sides.map((side) => offsets[side]), ...corners, [0, -down - height], [0, down + height]].map(([dx, dy]) =>
    boxAround({ x: x + dx, y: y + dy }, width, height),
  );
}

/**
 * @param {Box} one
 * @param {Box} other
 */
function meet(one, other) {
  return (
    one.left < other.left + other.width + GAP &&
    other.left < one.left + one.width + GAP &&
    one.top < other.top + other.height + GAP &&
    other.top < one.top + one.height + GAP
  );
}

/** @param {Box} box */
function cellsOf({ left, top, width, height }) {
  const cells = [];
  for (let column = Math.floor((left - GAP) / CELL); column * CELL <= left + width + GAP; column++) {
    for (let row = Math.floor((top - GAP) / CELL); row * CELL <= top + height + GAP; row++) {
      cells.push(`${column} ${row}`);
    }
  }
  return cells;
}
