import { isBuffer } from "./activity.js";

/** A connector with more nodes than this opens with its instances folded. */
const PLAIN_NODES = 48;

/**
 * The instance of the main component that hides a node, as in `screening#1/s[2]`.
 * @param {string} node
 */
function instanceOf(node) {
  return node.includes("/") ? node.slice(0, node.indexOf("/")) : null;
}

/**
 * The instances that are better shown as one box.
 * @param {Description} description
 * @returns {Set<string>}
 */
export function foldable(description) {
  /** @type {Map<string, number>} */
  const sizes = new Map();
  for (const instance of description.connector.nodes.map(instanceOf)) {
    if (instance !== null) sizes.set(instance, (sizes.get(instance) ?? 0) + 1);
  }
  const worthIt = description.nodes.length > PLAIN_NODES ? [...sizes].filter(([, size]) => size > 2) : [];
  return new Set(worthIt.map(([instance]) => instance));
}

/**
 * Whether a channel other than a buffer joins two shards, whose fragments must then negotiate.
 * @param {Description} description
 * @param {Channel} channel
 */
export function isCut(description, channel) {
  const shards = [...channel.inputs, ...channel.outputs].map((node) => description.nodes[node].shard);
  return !isBuffer(channel.primitive.is) && new Set(shards.filter((shard) => shard >= 0)).size > 1;
}

/**
 * What to draw, without positions. A folded instance gets one box for each shard, so that no cut is hidden.
 * @param {Description} description
 * @param {Set<string>} folded
 * @returns {Graph}
 */
export function buildGraph(description, folded) {
  /** @type {Map<string, Vertex>} */
  const vertices = new Map();
  /** @type {Map<Vertex, Map<Vertex, Edge>>} */
  const foldEdges = new Map();
  /** @type {Edge[]} */
  const edges = [];

  /**
   * @param {string} key
   * @param {Vertex["kind"]} kind
   * @param {string} label
   * @param {number} node
   */
  function vertex(key, kind, label, node) {
    const found = vertices.get(key) ?? { kind, label, node, operation: "", channels: [], x: 0, y: 0 };
    vertices.set(key, found);
    return found;
  }

  const homes = description.nodes.map((node, index) => {
    const instance = instanceOf(node.name);
    return instance !== null && folded.has(instance)
      ? vertex(`fold ${node.shard} ${instance}`, "fold", instance, index)
      : vertex(`node ${index}`, "node", instance === null ? node.name : "", index);
  });
  for (const port of description.connector.ports) {
    Object.assign(homes[port.node], { kind: "port", label: port.name, operation: port.operation.toLowerCase() });
  }

  /**
   * @param {Vertex} from
   * @param {Vertex} to
   * @param {[number, number]} nodes
   * @param {number} index
   * @param {string} kind
   */
  function join(from, to, nodes, index, kind) {
    const cut = isCut(description, { ...description.connector.channels[index], inputs: nodes, outputs: [] });
    const edge = { from, to, nodes, channels: [index], kind, cut };
    if (from.kind !== "fold" && to.kind !== "fold") {
      edges.push(edge);
    } else if (from === to) {
      from.channels.push(index);
    } else {
      const known = foldEdges.get(from) ?? new Map();
      foldEdges.set(from, known);
      const twin = known.get(to);
      if (twin) {
        twin.channels.push(index);
      } else {
        known.set(to, edge);
        edges.push(edge);
      }
    }
  }

  description.connector.channels.forEach(({ inputs, outputs, primitive }, index) => {
    if (inputs.length === 1 && outputs.length === 1) {
      join(homes[inputs[0]], homes[outputs[0]], [inputs[0], outputs[0]], index, primitive.is);
    } else if (inputs.length + outputs.length > 0) {
      const ends = outputs.length === 1 ? [...outputs, ...inputs] : [...inputs, ...outputs];
      const inFold = ends.find((node) => homes[node].kind === "fold");
      const home = inFold ?? ends[0];
      const middle = inFold === undefined ? vertex(`channel ${index}`, "channel", primitive.is, home) : homes[home];
      if (inFold === undefined) middle.channels.push(index);
      for (const node of inputs) join(homes[node], middle, [node, home], index, "");
      for (const node of outputs) join(middle, homes[node], [home, node], index, "");
    }
  });
  return { vertices: [...vertices.values()], edges };
}
