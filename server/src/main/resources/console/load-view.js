import { addressOf } from "./address.js";
import { call, poll } from "./api.js";
import { bar, button, counted, figure, firstRows, keyed, make, show } from "./dom.js";
import { letterCard } from "./letters.js";

const INTERVAL_MS = 2000;
const LISTED = 10;
const NOT_KNOWN = "Not known";

/** Ranks connectors and servers by load or by fill, and lists the balancer's moves. */
export class LoadView {
  element = make("section", "load");
  #closed = new AbortController();
  #byFill = false;
  /** @type {Top | undefined} */
  #top;

  constructor() {
    poll(
      INTERVAL_MS,
      this.#closed.signal,
      async () => this.#render(await call("top", {})),
      () => this.#render(undefined),
    );
  }

  close() {
    this.#closed.abort();
  }

  /** @param {Top | undefined} top old figures must not pass for new ones, so without an answer there are none */
  #render(top) {
    this.#top = top;
    if (!top || top.connectors.length === 0) {
      show(this.element, []);
      return;
    }
    show(this.element, [
      ...letterCard(
        top.connectors.map(({ name, deadLetters }) => ({ name, count: deadLetters ?? 0 })),
        true,
      ),
      make("div", "row", make("h2", "name", "Busiest"), this.#choice("By load", false), this.#choice("By fill", true)),
      make("div", "rankings", connectors(top, this.#byFill), servers(top, this.#byFill)),
      moves(top),
    ]);
  }

  /**
   * @param {string} label
   * @param {boolean} byFill
   */
  #choice(label, byFill) {
    const choose = () => {
      this.#byFill = byFill;
      this.#render(this.#top);
    };
    return keyed(label, button(byFill === this.#byFill ? "order chosen" : "order", choose, label));
  }
}

/**
 * @param {Top} top
 * @param {boolean} byFill
 */
function connectors(top, byFill) {
  const ranked = byFill
    ? top.connectors.toSorted(
        (left, right) =>
          (right.fill ?? -1) - (left.fill ?? -1) || (right.bufferedBytes ?? 0) - (left.bufferedBytes ?? 0),
      )
    : top.connectors;
  const most = Math.max(1, busyness(top.connectors[0]));
  const rows = firstRows("busiest connectors", ranked, LISTED, (connector) =>
    row(
      link(connector.name),
      (byFill ? held(connector) : rates(connector)) + (connector.complete || connector.fill === null ? "" : " or more"),
      byFill ? (connector.fill ?? 0) : busyness(connector) / most,
    ),
  );
  return make("div", "card connectors", make("h3", "", "Connectors"), ...rows);
}

/**
 * @param {Top} top
 * @param {boolean} byFill
 */
function servers(top, byFill) {
  /** @param {ServerLoad} server */
  const size = (server) => (byFill ? server.bufferedBytes : server.stepsPerSecond) ?? -1;
  const ranked = top.servers.toSorted((left, right) => size(right) - size(left));
  const most = Math.max(1, size(ranked[0]));
  const rows = firstRows("busiest servers", ranked, LISTED, (server) => {
    const slow = server.speed !== null && server.speed < 1 ? `, at ${figure(100 * server.speed)}% speed` : "";
    const cpu = server.cpu === null ? "" : ` · ${server.cpu.toFixed(2)} cores${slow}`;
    const steps = server.stepsPerSecond === null ? NOT_KNOWN : `${figure(server.stepsPerSecond)} steps/s${cpu}`;
    const text = byFill ? held(server) : steps;
    return row(make("strong", "name", server.id), text, size(server) / most);
  });
  return make("div", "card servers", make("h3", "", "Servers"), ...rows);
}

/** @param {Top} top */
function moves(top) {
  const rows = firstRows("moves", top.moves, LISTED, (move) =>
    make(
      "div",
      "row move",
      move.connector === null ? make("strong", "", `Lead of shard ${move.shard}`) : link(move.connector),
      make("span", "", `${move.from} → ${move.to}`),
      make("span", "reason quiet", `${figure(move.secondsAgo)} s ago: ${move.reason}`),
      make("span", `tag ${move.state === "done" ? "good" : "warn"}`, move.state),
    ),
  );
  const idle = top.balancing ? "The balancer has moved nothing lately." : "The balancer is off.";
  const note = (rows.length === 0 || !top.balancing) && make("p", "quiet", idle);
  return make("div", "card moves", make("h3", "", "Moves"), note, ...rows);
}

/**
 * @param {HTMLElement} name
 * @param {string} text
 * @param {number} share
 */
function row(name, text, share) {
  // A full bar would be drawn as a full buffer.
  return make("div", "row", name, make("span", "quiet", text), bar(Math.min(share, 0.999)));
}

/** @param {string} connector */
function link(connector) {
  const element = make("a", "name", connector);
  element.href = addressOf(connector);
  return keyed(connector, element);
}

/** @param {ConnectorLoad} connector */
function busyness({ putsPerSecond, takesPerSecond }) {
  return Math.max(putsPerSecond ?? 0, takesPerSecond ?? 0);
}

/** @param {ConnectorLoad} connector */
function rates({ putsPerSecond, takesPerSecond }) {
  if (putsPerSecond === null || takesPerSecond === null) return NOT_KNOWN;
  return `${figure(putsPerSecond)} puts/s · ${figure(takesPerSecond)} takes/s`;
}

/** @param {ConnectorLoad | ServerLoad} holder */
function held({ bufferedItems, bufferedBytes }) {
  if (bufferedItems === null || bufferedBytes === null) return NOT_KNOWN;
  return `${counted(bufferedItems, "item")} · ${counted(bufferedBytes, "byte")}`;
}
