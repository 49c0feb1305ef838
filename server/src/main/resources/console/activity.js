// The cluster counts steps only where a region meets a port or a buffer. The channels in between are inferred.

/** Channels whose input cannot flow unless their output does. */
const PASS_EVERYTHING = new Set(["Sync", "Transformer"]);

const BUFFERS = new Set(["Fifo", "Delay", "Join", "Jobs", "Log", "Mailbox", "Pool", "Bag"]);

/** @param {string} primitive */
export function isBuffer(primitive) {
  return BUFFERS.has(primitive);
}

/**
 * Whether it is a further end of a join or jobs, whose first output reports for the whole buffer.
 * @param {{kind: string, name: string}} end
 */
export function isFurtherEnd({ kind, name }) {
  return (kind === "push" || kind === "pop") && name.includes(":");
}

/**
 * @param {string} kind
 * @param {string} name
 */
export function endKey(kind, name) {
  return `${kind} ${name}`;
}

/**
 * @param {Description} description
 * @param {Activity | undefined} before
 * @param {number} seconds since `before`
 * @returns {Activity}
 */
export function activityOf(description, before, seconds) {
  /** @type {Activity["ends"]} */
  const ends = new Map();
  for (const end of description.ends) {
    const key = endKey(end.kind, end.name);
    const earlier = before?.ends.get(key)?.flowed ?? end.flowed;
    // A count starts again when its shard changes leader.
    ends.set(key, { ...end, perSecond: (end.flowed >= earlier ? end.flowed - earlier : end.flowed) / seconds });
  }
  const count = description.connector.channels.length;
  const activity = { ends, fed: new Set(), flowing: new Uint8Array(count), fill: new Float64Array(count) };
  if (description.unreachable.length > 0) {
    description.connector.channels.forEach((channel, index) => {
      if (isBuffer(channel.primitive.is)) activity.fill[index] = Number.NaN;
    });
  }
  new Inference(description, activity).run();
  return activity;
}

class Inference {
  /**
   * @param {Description} description
   * @param {Activity} activity
   */
  constructor(description, activity) {
    this.connector = description.connector;
    this.activity = activity;
    this.indexOf = new Map(this.connector.nodes.map((name, index) => [name, index]));
    /** @type {number[][]} by node */
    this.readers = this.connector.nodes.map(() => []);
    /** @type {number[][]} by node */
    this.writers = this.connector.nodes.map(() => []);
    this.connector.channels.forEach((channel, index) => {
      for (const node of channel.inputs) this.readers[node].push(index);
      for (const node of channel.outputs) this.writers[node].push(index);
    });
    this.fed = activity.fed;
    /** @type {Set<number>} nodes that cannot have flowed, because one of their readers did not */
    this.idle = new Set();
  }

  run() {
    for (const port of this.connector.ports) {
      this.note(port.operation.toLowerCase(), port.name, port.node);
    }
    for (const end of this.activity.ends.values()) {
      if (isFurtherEnd(end)) this.note(end.kind, end.name, end.node);
      else if (end.kind === "pop") this.noteBuffer(end);
    }
    // A set's iterator also visits what is added on the way.
    for (const node of this.idle) {
      for (const channel of this.writers[node].map((index) => this.connector.channels[index])) {
        if (PASS_EVERYTHING.has(channel.primitive.is)) this.idle.add(channel.inputs[0]);
      }
    }
    this.connector.channels.forEach((channel, index) => {
      if (channel.inputs.length === 0) this.feed(index);
    });
    for (const node of this.fed) {
      for (const index of this.readers[node]) {
        if (!isBuffer(this.connector.channels[index].primitive.is)) this.feed(index);
      }
    }
  }

  /** @param {number} index */
  feed(index) {
    const channel = this.connector.channels[index];
    const reached = channel.outputs.filter((node) => !this.idle.has(node));
    if (reached.length > 0 || channel.outputs.length === 0) {
      this.activity.flowing[index] = 1;
    }
    for (const node of reached) this.fed.add(node);
  }

  /**
   * @param {string} kind
   * @param {string} name
   * @param {number} node
   */
  note(kind, name, node) {
    const flowed = (this.activity.ends.get(endKey(kind, name))?.perSecond ?? 0) > 0;
    const isSource = kind === "put" || kind === "pop";
    if (isSource && flowed) this.fed.add(node);
    if (!isSource && !flowed) this.idle.add(node);
    return flowed;
  }

  /**
   * A buffer is named FROM->TO, and may be a whole chain of fifos, whose items stand at its far end.
   * @param {End} end
   */
  noteBuffer(end) {
    const [from, to] = end.name
      .replace(/~\d+$/, "")
      .split("->")
      .map((name) => this.indexOf.get(name));
    if (from === undefined || to === undefined) {
      return;
    }
    const moved = [this.note("push", end.name, from), this.note("pop", end.name, to)].includes(true);
    const twin = Number(/~(\d+)$/.exec(end.name)?.[1] ?? 1) - 1;
    const chain = this.readers[from].map((first) => this.chain(first, to)).filter((found) => found.length > 0)[twin];
    let left = end.waiting;
    for (const index of chain?.reverse() ?? []) {
      this.activity.flowing[index] = Number(moved);
      if (!isBuffer(this.connector.channels[index].primitive.is)) continue;
      this.activity.fill[index] = Math.min(left, this.connector.channels[index].primitive.capacity ?? 0);
      left -= this.activity.fill[index];
    }
  }

  /**
   * The channels from a fifo to the node `to`, if they form a line.
   * @param {number} first
   * @param {number} to
   */
  chain(first, to) {
    const line = [first];
    if (!isBuffer(this.connector.channels[first].primitive.is)) {
      return [];
    }
    for (let node = this.connector.channels[first].outputs[0]; node !== to; ) {
      if (this.readers[node]?.length !== 1 || this.writers[node].length !== 1 || this.readers[node][0] === first) {
        return [];
      }
      line.push(this.readers[node][0]);
      node = this.connector.channels[this.readers[node][0]].outputs[0];
    }
    return line;
  }
}
