// The geometry of the picture, shared by drawing and pointing.

import { isBuffer } from "./activity.js";

export const BUFFER_WIDTH = 40;
export const FOLD_WIDTH = 124;
export const FOLD_HEIGHT = 40;

/** @typedef {{x: number, y: number}} Point */

/** @param {Vertex} vertex */
export function halfWidth(vertex) {
  const channel = isBuffer(vertex.label) ? BUFFER_WIDTH / 2 : 10;
  return { fold: FOLD_WIDTH / 2, port: 11, channel, node: 5 }[vertex.kind];
}

/**
 * An edge as a cubic curve. One that runs backwards swings round below.
 * @param {Edge} edge
 * @returns {[Point, Point, Point, Point]}
 */
export function curve({ from, to }) {
  const start = { x: from.x + halfWidth(from), y: from.y };
  const end = { x: to.x - halfWidth(to), y: to.y };
  if (end.x > start.x) {
    const middle = (start.x + end.x) / 2;
    return [start, { x: middle, y: start.y }, { x: middle, y: end.y }, end];
  }
  const below = Math.max(start.y, end.y) + 110;
  return [start, { x: start.x + 90, y: below }, { x: end.x - 90, y: below }, end];
}

/**
 * The point a share of the way along an edge, and the direction there.
 * @param {Edge} edge
 * @param {number} share
 */
export function along(edge, share) {
  const [a, b, c, d] = curve(edge);
  const rest = 1 - share;
  /** @param {"x" | "y"} axis */
  const position = (axis) =>
    rest ** 3 * a[axis] + 3 * rest * share * (rest * b[axis] + share * c[axis]) + share ** 3 * d[axis];
  /** @param {"x" | "y"} axis */
  const slope = (axis) =>
    rest ** 2 * (b[axis] - a[axis]) + 2 * rest * share * (c[axis] - b[axis]) + share ** 2 * (d[axis] - c[axis]);
  return { x: position("x"), y: position("y"), angle: Math.atan2(slope("y"), slope("x")) };
}

/** @param {Graph} graph */
export function bounds(graph) {
  const box = { left: Infinity, right: -Infinity, top: Infinity, bottom: -Infinity };
  const swings = graph.edges.filter((edge) => edge.to.x <= edge.from.x).map((edge) => along(edge, 0.5));
  for (const { x, y } of graph.vertices.length === 0 ? [{ x: 0, y: 0 }] : [...graph.vertices, ...swings]) {
    box.left = Math.min(box.left, x);
    box.right = Math.max(box.right, x);
    box.top = Math.min(box.top, y);
    box.bottom = Math.max(box.bottom, y);
  }
  return box;
}

/**
 * What lies under a point: a vertex, or else the middle of an edge.
 * @param {Graph} graph
 * @param {Point} point
 */
export function hit(graph, point) {
  const vertex = graph.vertices.find(
    (candidate) => Math.abs(candidate.x - point.x) <= halfWidth(candidate) + 8 && Math.abs(candidate.y - point.y) <= 20,
  );
  /** @param {Point} middle */
  const isNear = (middle) => Math.hypot(middle.x - point.x, middle.y - point.y) < 20;
  return { vertex, edge: vertex ? undefined : graph.edges.find((edge) => isNear(along(edge, 0.5))) };
}
