import { endKey, isBuffer } from "./activity.js";
import { figure } from "./dom.js";
import { boxAround, placesBeside, Space } from "./labels.js";
import { along, BUFFER_WIDTH, curve, FOLD_HEIGHT, FOLD_WIDTH, halfWidth } from "./shapes.js";

const PAPER = "#ffffff";
const INK = "#1e293b";
const QUIET = "#64748b";
const IDLE = "#9aa7b8";
const FLOW = "#0891b2";
const WAITING = "#d97706";
const CUT = "#dc2626";
const FONT = "system-ui, sans-serif";
/** Below this scale, text and marks would be specks. */
export const DETAIL_SCALE = 0.2;
const SMALLEST_PORT_NAME_PIXELS = 10;
const LINE_HEIGHT = 1.15;
/** @type {Record<string, string>} */
const SIGNS = {
  Router: "×",
  SyncDrain: "=",
  AsyncDrain: "≠",
  SyncSpout: "+",
  PriorityMerger: "!",
  Filter: "?",
  Transformer: "ƒ",
  Rules: "R",
};

/** Draws one frame, in the picture's own coordinates. */
export class Painter {
  space = new Space();
  /** @type {(() => void)[]} They are placed after the ports' names, which matter more. */
  fillCaptions = [];

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {Scene} scene
   * @param {number} scale
   * @param {DOMRect} visible
   */
  constructor(pen, scene, scale, visible) {
    this.pen = pen;
    this.scene = scene;
    this.scale = scale;
    /** @type {(from: Vertex, to: Vertex) => boolean} */
    const inSight = (from, to) =>
      Math.max(from.x, to.x) > visible.left - 150 &&
      Math.min(from.x, to.x) < visible.right + 150 &&
      Math.max(from.y, to.y) > visible.top - 150 &&
      Math.min(from.y, to.y) < visible.bottom + 150;
    this.edges = scene.graph.edges.filter((edge) => inSight(edge.from, edge.to));
    this.vertices = scene.graph.vertices.filter((vertex) => inSight(vertex, vertex));
  }

  /** @param {number} timeMs moves the dots on flowing channels */
  paint(timeMs) {
    Object.assign(this.pen, { lineCap: "round", lineJoin: "round", textAlign: "center", textBaseline: "middle" });
    const detailed = this.scale >= DETAIL_SCALE;
    this.regions();
    for (const edge of this.edges) {
      this.wire(edge, detailed, timeMs);
    }
    for (const edge of detailed ? this.edges : []) {
      this.marks(edge);
    }
    for (const vertex of this.vertices) {
      if (detailed || vertex.kind === "port") this.vertex(vertex);
    }
    if (detailed) {
      for (const port of this.vertices.filter((vertex) => vertex.kind === "port")) this.portCaption(port);
      for (const caption of this.fillCaptions) caption();
      for (const vertex of this.vertices) this.caption(vertex);
    }
  }

  /** A region is the pool of colour under its channels. Only a buffer lies between two, and the colour is the server's. */
  regions() {
    const { pen } = this;
    const { channels } = this.scene.description.connector;
    for (const edge of this.edges.filter((candidate) => !isBuffer(channels[candidate.channels[0]].primitive.is))) {
      const [first, second] = edge.nodes.map((node) => this.tint(node));
      const gradient =
        first === second ? null : pen.createLinearGradient(edge.from.x, edge.from.y, edge.to.x, edge.to.y);
      gradient?.addColorStop(0.49, first);
      gradient?.addColorStop(0.51, second);
      this.trace(edge);
      this.stroke(gradient ?? first, 30);
    }
    for (const vertex of this.vertices) {
      const reach = Math.max(0, halfWidth(vertex) - 11);
      pen.beginPath();
      pen.moveTo(vertex.x - reach, vertex.y);
      pen.lineTo(vertex.x + reach + 0.1, vertex.y);
      this.stroke(this.tint(vertex.node), vertex.kind === "node" ? 34 : vertex.kind === "fold" ? 54 : 44);
    }
  }

  /**
   * @param {Edge} edge
   * @param {boolean} detailed
   * @param {number} timeMs
   */
  wire(edge, detailed, timeMs) {
    const { pen } = this;
    const flowing = this.carries(edge);
    this.trace(edge);
    pen.setLineDash(detailed && edge.kind === "Lossy" ? [5, 7] : []);
    this.stroke(
      edge.cut && !detailed ? CUT : flowing ? FLOW : IDLE,
      (flowing ? 2 : 1.4) * Math.max(1, 0.5 / this.scale),
    );
    if (flowing && detailed) {
      pen.setLineDash([0.1, 25.9]);
      pen.lineDashOffset = -((timeMs / 22) % 26);
      this.stroke(FLOW, 6);
    }
    pen.setLineDash([]);
  }

  /** @param {Edge} edge */
  marks(edge) {
    const { pen } = this;
    const colour = this.carries(edge) ? FLOW : IDLE;
    this.turned(along(edge, 1), () => {
      pen.moveTo(-8, -4);
      pen.lineTo(-2, 0);
      pen.lineTo(-8, 4);
      this.stroke(colour, 1.8);
    });
    const middle = along(edge, 0.5);
    if (isBuffer(edge.kind)) {
      this.gauge(middle.x, middle.y, BUFFER_WIDTH, 16, edge.channels);
      // Beside a steep edge the words would be crossed out if they stood below.
      const side = Math.abs(middle.angle) > 0.5 ? "left" : "below";
      this.fillCaptions.push(() => this.fillCaption(edge.kind, edge.channels, middle, side));
    } else if (edge.kind in SIGNS) {
      this.sign(along(edge, edge.cut ? 0.25 : 0.5), edge.kind, colour);
    }
    if (edge.cut) {
      this.turned(middle, () => {
        pen.moveTo(3, -16);
        pen.lineTo(-3, 16);
        this.stroke(CUT, Math.max(8, 5 / this.scale));
        this.stroke(PAPER, 4.5);
      });
    }
  }

  /**
   * @param {string} kind
   * @param {number[]} channels
   * @param {{x: number, y: number}} gauge
   * @param {"left" | "below"} side
   */
  fillCaption(kind, channels, gauge, side) {
    const { fill, capacity } = this.content(channels);
    const share = `${Number.isNaN(fill) ? "?" : figure(fill)} of ${figure(capacity)}`;
    const size = Math.min(20, Math.max(11, 10 / this.scale));
    const words = kind !== "Fifo" ? `${kind.toLowerCase()}: ${share}` : capacity > 1 ? share : "";
    this.label(boxAround(gauge, BUFFER_WIDTH, 16), [side, "below", "above"], { words, colour: QUIET, size });
  }

  /** @param {Vertex} vertex */
  vertex(vertex) {
    const { pen } = this;
    const { x, y } = vertex;
    const colour = this.colour(vertex.node);
    if (vertex.kind === "channel" && isBuffer(vertex.label)) {
      this.gauge(x, y, BUFFER_WIDTH, 16, vertex.channels);
      this.fillCaptions.push(() => this.fillCaption(vertex.label, vertex.channels, vertex, "below"));
      return;
    }
    if (vertex.kind === "channel") {
      this.sign(vertex, vertex.label, this.flows(vertex.channels) ? FLOW : IDLE);
      return;
    }
    this.space.take(markOf(vertex));
    pen.beginPath();
    if (vertex.kind === "fold") {
      pen.roundRect(x - FOLD_WIDTH / 2, y - FOLD_HEIGHT / 2, FOLD_WIDTH, FOLD_HEIGHT, 12);
    } else {
      pen.arc(x, y, halfWidth(vertex), 0, 2 * Math.PI);
    }
    const hollow = vertex.kind === "fold" || vertex.operation === "take";
    pen.fillStyle = hollow ? PAPER : colour;
    pen.fill();
    this.stroke(colour, vertex.kind === "port" ? 3 : 1.4);
    if (vertex.kind === "port" && vertex.label === this.scene.selectedPort) {
      pen.beginPath();
      pen.arc(x, y, 17, 0, 2 * Math.PI);
      this.stroke(INK, 1.5);
    }
  }

  /** @param {Vertex} vertex */
  caption(vertex) {
    const { x, y, label } = vertex;
    if (vertex.kind === "node") {
      this.label(markOf(vertex), ["above", "below"], { words: shortened(label), colour: QUIET, size: 11 });
    } else if (vertex.kind === "fold") {
      this.text(shortened(label), x, y - 7, INK, 12, 600, FOLD_WIDTH - 10);
      if (this.content(vertex.channels).capacity > 0) {
        this.gauge(x, y + 9, 90, 8, vertex.channels);
      } else {
        this.text(`${figure(vertex.channels.length)} channels`, x, y + 9, QUIET, 10);
      }
    }
  }

  /** @param {Vertex} port */
  portCaption(port) {
    const end = this.scene.activity.ends.get(endKey(port.operation, port.label));
    const rate = end && end.perSecond > 0 ? `${figure(Math.max(1, end.perSecond))}/s` : "";
    const note = rate || (end && end.waiting > 0 ? `${figure(end.waiting)} waiting` : "");
    const size = Math.max(13, SMALLEST_PORT_NAME_PIXELS / this.scale);
    this.label(
      markOf(port),
      [port.operation === "put" ? "left" : "right", "above", "below"],
      { words: port.label, colour: INK, size, weight: 600 },
      { words: size < 22 ? note : "", colour: rate ? FLOW : WAITING, size: 0.85 * size, weight: 600 },
    );
  }

  /**
   * Writes the lines beside a mark, where they cover nothing else.
   * @param {import("./labels.js").Box} mark
   * @param {Parameters<typeof placesBeside>[3]} sides
   * @param {{words: string, colour: string, size: number, weight?: number}[]} all those without words are left out
   */
  label(mark, sides, ...all) {
    const lines = all.filter((line) => line.words !== "");
    if (lines.length === 0) {
      return;
    }
    const widths = lines.map(({ words, size, weight = 400 }) => {
      this.pen.font = `${weight} ${size}px ${FONT}`;
      return this.pen.measureText(words).width;
    });
    const height = lines.reduce((sum, line) => sum + LINE_HEIGHT * line.size, 0);
    const place = this.space.takeFirst(placesBeside(mark, Math.max(...widths), height, sides));
    if (!place) {
      return;
    }
    let { top } = place;
    for (const { words, colour, size, weight } of lines) {
      this.text(words, place.left + place.width / 2, top + (LINE_HEIGHT * size) / 2, colour, size, weight);
      top += LINE_HEIGHT * size;
    }
  }

  /**
   * @param {number} x
   * @param {number} y
   * @param {number} width
   * @param {number} height
   * @param {number[]} channels
   */
  gauge(x, y, width, height, channels) {
    const { pen } = this;
    this.space.take(boxAround({ x, y }, width, height));
    const { fill, capacity } = this.content(channels);
    pen.beginPath();
    pen.roundRect(x - width / 2, y - height / 2, width, height, 3);
    pen.fillStyle = PAPER;
    pen.fill();
    this.stroke(QUIET, 1.2);
    const level = fill > 0 ? Math.max(2, ((width - 4) * fill) / capacity) : 0;
    pen.fillStyle = fill >= capacity ? WAITING : FLOW;
    pen.fillRect(x + width / 2 - 2 - level, y - height / 2 + 2, level, height - 4);
    if (Number.isNaN(fill)) this.text("?", x, y + 1, QUIET, 11, 600);
  }

  /**
   * @param {{x: number, y: number}} at
   * @param {string} kind
   * @param {string} colour
   */
  sign({ x, y }, kind, colour) {
    this.space.take(boxAround({ x, y }, 18, 18));
    this.pen.beginPath();
    this.pen.roundRect(x - 9, y - 9, 18, 18, 5);
    this.pen.fillStyle = PAPER;
    this.pen.fill();
    this.stroke(colour, 1.4);
    this.text(SIGNS[kind] ?? "", x, y + 1, INK, 12, 600);
  }

  /**
   * @param {string} words
   * @param {number} x
   * @param {number} y
   * @param {string} colour
   * @param {number} size
   */
  text(words, x, y, colour, size, weight = 400, widest = Number.MAX_SAFE_INTEGER) {
    if (words) {
      this.pen.font = `${weight} ${size}px ${FONT}`;
      this.pen.fillStyle = colour;
      this.pen.fillText(words, x, y, widest);
    }
  }

  /**
   * @param {{x: number, y: number, angle: number}} at
   * @param {() => void} draw
   */
  turned(at, draw) {
    this.pen.save();
    this.pen.translate(at.x, at.y);
    this.pen.rotate(at.angle);
    this.pen.beginPath();
    draw();
    this.pen.restore();
  }

  /** @param {Edge} edge */
  trace(edge) {
    const [a, b, c, d] = curve(edge);
    this.pen.beginPath();
    this.pen.moveTo(a.x, a.y);
    this.pen.bezierCurveTo(b.x, b.y, c.x, c.y, d.x, d.y);
  }

  /**
   * @param {string | CanvasGradient} style
   * @param {number} width
   */
  stroke(style, width) {
    this.pen.strokeStyle = style;
    this.pen.lineWidth = width;
    this.pen.stroke();
  }

  /**
   * Of a channel with several arms, only some may have been used.
   * @param {Edge} edge
   */
  carries(edge) {
    const isArm = edge.kind === "" && edge.channels.length === 1;
    return this.flows(edge.channels) && (!isArm || edge.nodes.every((node) => this.scene.activity.fed.has(node)));
  }

  /** @param {number[]} channels */
  flows(channels) {
    return channels.some((index) => this.scene.activity.flowing[index]);
  }

  /** @param {number[]} channels */
  content(channels) {
    const all = this.scene.description.connector.channels;
    return {
      fill: channels.reduce((sum, index) => sum + this.scene.activity.fill[index], 0),
      capacity: channels.reduce((sum, index) => sum + (all[index].primitive.capacity ?? 0), 0),
    };
  }

  /** @param {number} node */
  colour(node) {
    return this.scene.colourOf(this.scene.description.nodes[node].server);
  }

  /**
   * Opaque, so that overlaps do not darken.
   * @param {number} node
   */
  tint(node) {
    const colour = Number.parseInt(this.colour(node).slice(1), 16);
    return `rgb(${[16, 8, 0].map((shift) => Math.round(219 + 0.14 * ((colour >> shift) & 255)))})`;
  }
}

/**
 * What a vertex covers. A port's has the ring that shows when it is chosen.
 * @param {Vertex} vertex
 */
function markOf(vertex) {
  const side = vertex.kind === "port" ? 36 : 2 * halfWidth(vertex);
  return vertex.kind === "fold" ? boxAround(vertex, FOLD_WIDTH, FOLD_HEIGHT) : boxAround(vertex, side, side);
}

/**
 * Names that are alike mostly differ at one of their ends.
 * @param {string} name
 */
function shortened(name) {
  return name.length > 18 ? `${name.slice(0, 9)}…${name.slice(-8)}` : name;
}
