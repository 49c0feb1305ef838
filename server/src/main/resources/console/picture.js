import { counted, make } from "./dom.js";
import { DETAIL_SCALE, Painter } from "./painter.js";
import { bounds, hit } from "./shapes.js";

/** Room for the ports' names at the sides. */
const MARGIN = { x: 125, y: 60 };
const NAME_CHARACTERS = { inMargin: 13, most: 40 };
const CHARACTER_WIDTH = 8;
const READABLE_SCALE = 0.4;
const LARGEST_FIT = 1.35;
const SHORTEST_FRAME_MS = 33;
/** A picture that takes longer to draw stands still between refreshes. */
const ANIMATED_EDGES = 1500;
/** Pixels to the right and down, and a factor of zoom. */
const KEYS = new Map([
  ["ArrowLeft", [-80, 0, 1]],
  ["ArrowRight", [80, 0, 1]],
  ["ArrowUp", [0, -80, 1]],
  ["ArrowDown", [0, 80, 1]],
  ["+", [0, 0, 1.6]],
  ["-", [0, 0, 1 / 1.6]],
]);

/** A canvas that shows a scene, and lets the user move about in it. */
export class Picture {
  /** @type {Scene | undefined} */
  scene;
  /** @type {Camera} */
  camera = { x: 0, y: 0, scale: 1 };
  movedByUser = false;
  needsPaint = false;
  animated = false;
  paintedAtMs = 0;

  /**
   * @param {AbortSignal} closed
   * @param {(vertex: Vertex) => void} onChoose
   */
  constructor(closed, onChoose) {
    this.closed = closed;
    this.canvas = make("canvas");
    this.canvas.role = "img";
    this.canvas.ariaLabel = "The connector's nodes and channels. The arrow keys move about, and + and - zoom.";
    this.canvas.tabIndex = 0;
    this.tip = make("div", "tip");
    this.tip.hidden = true;
    this.element = make("div", "picture", this.canvas, this.tip);
    const observer = new ResizeObserver(() => (this.movedByUser ? this.invalidate() : this.start()));
    observer.observe(this.element);
    closed.addEventListener("abort", () => observer.disconnect());
    this.listen(onChoose);
    requestAnimationFrame((timeMs) => this.frame(timeMs));
  }

  /** @param {Scene} scene */
  show(scene) {
    const isNew = scene.graph !== this.scene?.graph;
    this.scene = scene;
    if (isNew) this.start();
    this.invalidate();
  }

  fit() {
    if (this.scene) {
      const box = bounds(this.scene.graph);
      const longest = this.scene.description.connector.ports.reduce(
        (most, port) => Math.max(most, port.name.length),
        NAME_CHARACTERS.inMargin,
      );
      const side = MARGIN.x + CHARACTER_WIDTH * (Math.min(longest, NAME_CHARACTERS.most) - NAME_CHARACTERS.inMargin);
      const scale = Math.min(
        LARGEST_FIT,
        this.element.clientWidth / (box.right - box.left + 2 * side),
        this.element.clientHeight / (box.bottom - box.top + 2 * MARGIN.y),
      );
      this.lookAt({ x: (box.left + box.right) / 2, y: (box.top + box.bottom) / 2, scale });
    }
  }

  /** Shows the whole picture if it can be read at that size, and otherwise its first port. */
  start() {
    this.fit();
    const first = this.scene?.graph.vertices.find((vertex) => vertex.operation === "put");
    if (first && this.scene && this.camera.scale < DETAIL_SCALE) {
      this.lookAt({ x: first.x, y: first.y, scale: READABLE_SCALE });
      const { width, height } = this.visible();
      const box = bounds(this.scene.graph);
      const tall = box.bottom - box.top > height;
      this.camera.x += width / 2 - 1.5 * MARGIN.x;
      this.camera.y = tall ? first.y + height / 2 - MARGIN.y : (box.top + box.bottom) / 2;
    }
    this.movedByUser = false;
  }

  /** @param {Camera} camera */
  lookAt(camera) {
    this.camera = { ...camera, scale: Math.min(4, Math.max(1e-4, camera.scale)) };
    this.movedByUser = true;
    this.invalidate();
  }

  /**
   * Moves to a vertex, unless it can be read where it is.
   * @param {Vertex} vertex
   */
  reveal({ x, y }) {
    const { left, right, top, bottom } = this.visible();
    if (this.camera.scale < 0.5 || x < left || x > right || y < top || y > bottom) {
      this.lookAt({ x, y, scale: Math.max(0.9, this.camera.scale) });
    }
  }

  /**
   * @param {number} factor
   * @param {{x: number, y: number}} fixed the point that stays where it is
   */
  zoom(factor, fixed = this.camera) {
    const { x, y, scale } = this.camera;
    const change = Math.min(factor, 4 / scale);
    this.lookAt({ x: fixed.x + (x - fixed.x) / change, y: fixed.y + (y - fixed.y) / change, scale: scale * change });
  }

  invalidate() {
    this.needsPaint = true;
  }

  visible() {
    const width = this.element.clientWidth / this.camera.scale;
    const height = this.element.clientHeight / this.camera.scale;
    return new DOMRect(this.camera.x - width / 2, this.camera.y - height / 2, width, height);
  }

  /** @param {number} timeMs */
  frame(timeMs) {
    if (this.closed.aborted) {
      return;
    }
    requestAnimationFrame((next) => this.frame(next));
    const pen = this.canvas.getContext("2d");
    if (!pen || !this.scene || !(this.needsPaint || (this.animated && timeMs - this.paintedAtMs > SHORTEST_FRAME_MS))) {
      return;
    }
    const visible = this.visible();
    const pixels = this.camera.scale * devicePixelRatio;
    // Setting the size also clears the canvas.
    this.canvas.width = this.element.clientWidth * devicePixelRatio;
    this.canvas.height = this.element.clientHeight * devicePixelRatio;
    pen.setTransform(pixels, 0, 0, pixels, -visible.left * pixels, -visible.top * pixels);
    const painter = new Painter(pen, this.scene, this.camera.scale, visible);
    painter.paint(timeMs);
    this.needsPaint = false;
    this.paintedAtMs = timeMs;
    this.animated =
      painter.edges.length <= ANIMATED_EDGES &&
      this.scene.activity.flowing.includes(1) &&
      !matchMedia("(prefers-reduced-motion: reduce)").matches;
  }

  /** @param {(vertex: Vertex) => void} onChoose */
  listen(onChoose) {
    let draggedPixels = 0;
    this.canvas.addEventListener("pointerdown", (event) => {
      draggedPixels = 0;
      this.canvas.setPointerCapture(event.pointerId);
    });
    this.canvas.addEventListener("pointermove", (event) => {
      if (event.buttons === 1) {
        const { x, y, scale } = this.camera;
        draggedPixels += Math.hypot(event.movementX, event.movementY);
        this.lookAt({ x: x - event.movementX / scale, y: y - event.movementY / scale, scale });
      } else {
        this.explain(event);
      }
    });
    this.canvas.addEventListener("pointerleave", () => {
      this.tip.hidden = true;
    });
    this.canvas.addEventListener("click", (event) => {
      const vertex = this.scene && hit(this.scene.graph, this.pointOf(event)).vertex;
      if (vertex && draggedPixels < 4) onChoose(vertex);
    });
    this.canvas.addEventListener("keydown", (event) => {
      const move = KEYS.get(event.key);
      if (move && !event.ctrlKey && !event.metaKey && !event.altKey) {
        event.preventDefault();
        const { x, y, scale } = this.camera;
        this.lookAt({ x: x + move[0] / scale, y: y + move[1] / scale, scale: scale * move[2] });
      }
    });
    this.canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), this.pointOf(event));
    });
  }

  /** @param {MouseEvent} event */
  pointOf(event) {
    const visible = this.visible();
    return { x: visible.left + event.offsetX / this.camera.scale, y: visible.top + event.offsetY / this.camera.scale };
  }

  /** @param {MouseEvent} event */
  explain(event) {
    if (!this.scene) {
      return;
    }
    const { vertex, edge } = hit(this.scene.graph, this.pointOf(event));
    const lines = tipLines(this.scene.description, vertex, edge);
    this.tip.hidden = lines.length === 0;
    this.tip.replaceChildren(...lines.map((line) => make("div", "", line)));
    this.tip.style.left = `${Math.min(event.offsetX + 14, this.element.clientWidth - this.tip.offsetWidth)}px`;
    this.tip.style.top = `${Math.min(event.offsetY + 14, this.element.clientHeight - this.tip.offsetHeight)}px`;
    this.canvas.classList.toggle("pointing", vertex?.kind === "port" || vertex?.kind === "fold");
  }
}

/**
 * @param {Description} description
 * @param {Vertex | undefined} vertex
 * @param {Edge | undefined} edge
 */
function tipLines(description, vertex, edge) {
  if (vertex && vertex.kind !== "channel") {
    const { name, region, shard, server } = description.nodes[vertex.node];
    const place = `shard ${shard} on ${server ?? "no server"}`;
    return vertex.kind === "fold"
      ? [vertex.label, `${counted(vertex.channels.length, "channel")}, ${place}`, "Click to unfold"]
      : [name, `region ${region}, ${place}`];
  }
  const index = (vertex ?? edge)?.channels[0];
  if (index === undefined) {
    return [];
  }
  const { primitive, origin } = description.connector.channels[index];
  const detail = primitive.expression ?? primitive.capacity;
  return [primitive.is.toLowerCase() + (detail === undefined ? "" : `<${detail}>`), origin];
}
