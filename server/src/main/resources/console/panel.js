import { endKey, isFurtherEnd } from "./activity.js";
import { addressOf, chosenSearch } from "./address.js";
import { poll } from "./api.js";
import { backlogCard } from "./backlogs.js";
import { bufferDetails, DEAD_LETTERS, fillOf, holdsDeadLetters, portDetail } from "./details.js";
import { bar, button, byName, counted, figure, firstRows, keyed, make, orNoMatch, show, swatch } from "./dom.js";
import { letterCard, letterLink } from "./letters.js";

const REFRESH_MS = 1500;
const LISTED_ROWS = 100;

/** The lists of a connector's ports and buffers, and the details of the one that is chosen. */
export class Panel {
  /** @type {import("./address.js").Choice | undefined} */
  selection;
  selecting = new AbortController();
  detail = make("section", "card detail");
  letters = make("div", "optional");
  /** For the page's top, since a narrow screen has the panel far down. */
  notice = make("p", "notice");
  backlogs = make("div", "optional");
  ports = make("section", "card ports");
  buffers = make("section", "card buffers");
  search = make("input");
  render = () => {};

  /**
   * @param {string} connector
   * @param {AbortSignal} closed
   * @param {(port: string | null) => void} onSelect
   */
  constructor(connector, closed, onSelect) {
    this.connector = connector;
    this.onSelect = onSelect;
    closed.addEventListener("abort", () => this.selecting.abort());
    const hint = "Find a port or buffer";
    Object.assign(this.search, { type: "search", placeholder: hint, ariaLabel: hint });
    this.search.addEventListener("input", () => this.render());
    this.invite();
    this.element = make("aside", "", this.detail, this.letters, this.backlogs, this.search, this.ports, this.buffers);
  }

  invite() {
    show(this.detail, [make("p", "quiet", "Choose a port to see what it waits for, or a buffer to see its items.")]);
  }

  get selectedPort() {
    return this.selection?.kind === "port" ? this.selection.name : null;
  }

  /**
   * @param {Description} description
   * @param {Activity} activity
   * @param {ConnectorStatus | undefined} deployed has all its buffers, whether or not their shards answered
   * @param {Scene["colourOf"]} colourOf
   */
  update(description, activity, deployed, colourOf) {
    const letters = description.ends
      .filter((end) => end.kind === "pop" && holdsDeadLetters(end))
      .reduce((total, end) => total + end.waiting, 0);
    show(this.letters, letterCard([{ name: this.connector, count: letters }], false));
    show(this.notice, letterLink(this.connector, letters));
    show(this.backlogs, backlogCard(deployed && description.ends.length > 0 ? [deployed] : [], false));
    const servers = new Map(
      description.connector.ports.map((port) => [port.name, description.nodes[port.node].server]),
    );
    const ends = [...activity.ends.values()].filter((end) => !isFurtherEnd(end));
    /** @type {(kind: string, name: string, capacity: number) => Listed[]} */
    const ifSilent = (kind, name, capacity) =>
      description.unreachable.length === 0 || activity.ends.has(endKey(kind, name))
        ? []
        : [{ kind, name, capacity, waiting: null, perSecond: 0 }];
    const listed = [
      ...ends,
      ...description.connector.ports.flatMap((port) => ifSilent(port.operation.toLowerCase(), port.name, 0)),
      ...(deployed?.buffers ?? []).flatMap((buffer) => ifSilent("pop", buffer.name, buffer.capacity)),
    ].sort((left, right) => byName(left.name, right.name));
    const ports = ["put", "take"]
      .flatMap((kind) => listed.filter((end) => end.kind === kind))
      .sort((left, right) => Number(isHeldUp(right)) - Number(isHeldUp(left)));
    const cells = listed
      .filter((end) => end.kind === "cell" && end.waiting === 1)
      .map((cell) => ({ ...cell, capacity: 1, fullness: 1 }));
    const buffers = withDeadLettersAsOne(listed.filter((end) => end.kind === "pop"))
      .sort((left, right) => urgency(right) - urgency(left))
      .concat(cells);
    const joins = new Set(deployed?.buffers.filter((buffer) => buffer.groups).map((buffer) => buffer.name));
    /** @param {Listed} buffer */
    const fill = ({ name, waiting, capacity }) => fillOf(waiting, capacity, joins.has(name));
    this.render = () => {
      /** @param {Listed} end */
      const wanted = (end) => end.name.toLowerCase().includes(this.search.value.toLowerCase());
      const portRows = firstRows("ports", ports.filter(wanted), LISTED_ROWS, (end) =>
        this.row(
          "port",
          end.name,
          // Dead letters lie wherever they failed, so their port has no node on a server.
          swatch(servers.has(end.name) ? colourOf(servers.get(end.name) ?? null) : "transparent"),
          make("span", "name", make("span", "", end.name), make("small", "quiet", end.kind)),
          make("span", end.perSecond > 0 ? "quiet" : "warn", waitingAt(end)),
          make("span", "rate", end.perSecond > 0 ? `${figure(Math.max(1, end.perSecond))}/s` : ""),
        ),
      );
      const bufferRows = firstRows("buffers", buffers.filter(wanted), LISTED_ROWS, (end) =>
        this.row(
          "buffer",
          end.name,
          make(
            "span",
            "name",
            make("span", "", end.name.replace("->", " → ")),
            make("small", "quiet states", end.contents ?? ""),
          ),
          make("span", "quiet", end.name === DEAD_LETTERS ? deadLetters(end) : fill(end)),
          end.waiting === null ? make("span", "warn", "no answer") : bar(end.fullness ?? 0),
        ),
      );
      const refusals = firstRows(
        "refusals",
        ports.filter((end) => end.refused && wanted(end)),
        LISTED_ROWS,
        (end) =>
          make("p", "refusal warn", `${end.name} refused ${counted(end.refused ?? 0, "put")}: ${end.lastRefusal}`),
      );
      show(this.ports, [make("h3", "", "Ports"), ...orNoMatch(portRows, this.search.value), ...refusals]);
      show(this.buffers, [make("h3", "", "Buffers"), ...orNoMatch(bufferRows, this.search.value)]);
      this.buffers.hidden = buffers.length === 0;
    };
    this.render();
  }

  /**
   * @param {"port" | "buffer"} kind
   * @param {string} name
   * @param {HTMLElement[]} cells
   */
  row(kind, name, ...cells) {
    const chosen = this.selection?.kind === kind && this.selection.name === name;
    return keyed(
      name,
      button(chosen ? "row chosen" : "row", () => this.choose(kind, name), ...cells),
    );
  }

  /**
   * @param {"port" | "buffer"} kind
   * @param {string} name
   */
  choose(kind, name) {
    location.hash = addressOf(this.connector, { kind, name }, chosenSearch());
    this.detail.scrollIntoView({ block: "nearest" });
  }

  /** @param {Panel["selection"]} selection */
  select(selection) {
    if (selection?.kind === this.selection?.kind && selection?.name === this.selection?.name) {
      return;
    }
    this.selection = selection;
    this.selecting.abort();
    this.selecting = new AbortController();
    if (selection) {
      this.follow(selection, this.selecting.signal);
    } else {
      this.invite();
    }
    this.render();
    this.onSelect(this.selectedPort);
  }

  /**
   * @param {import("./address.js").Choice} selection
   * @param {AbortSignal} signal
   */
  follow({ kind, name }, signal) {
    const fullName = kind === "port" ? `${this.connector}/${name}` : name;
    let answers = 0;
    /** @param {HTMLElement[]} rows */
    const present = (rows) => {
      if (!signal.aborted) {
        const copy = keyed(
          fullName,
          button("", () => copyText(fullName), "Copy name"),
        );
        show(this.detail, [make("div", "row", make("h2", "name", name), copy), ...rows]);
        // Once for the question, and once for the first answer, which needs more room.
        if (answers++ < 2) this.detail.scrollIntoView({ block: "nearest" });
      }
    };
    present([make("p", "quiet", "Asking…")]);
    let questions = 0;
    /** Only the latest question's answer shows. */
    const ask = async () => {
      const question = ++questions;
      const rows = await details().catch((/** @type {Error} */ error) => [make("p", "bad", error.message)]);
      if (question === questions) present(rows);
    };
    /** @type {() => Promise<HTMLElement[]>} */
    const details = kind === "port" ? () => portDetail(this.connector, name) : bufferDetails(this.connector, name, ask);
    poll(REFRESH_MS, signal, ask, (error) => present([make("p", "bad", error.message)]));
  }
}

/**
 * Each fragment that can fail has a buffer for its dead letters, but the cluster lists their items only all together.
 * @param {Listed[]} buffers
 * @returns {Listed[]}
 */
function withDeadLettersAsOne(buffers) {
  const dead = buffers.filter((buffer) => holdsDeadLetters(buffer));
  const letters = dead.reduce((total, buffer) => total + (buffer.waiting ?? 0), 0);
  const fullness = dead.reduce((most, buffer) => Math.max(most, buffer.fullness ?? 0), 0);
  const waiting = dead.some((buffer) => buffer.waiting === null) ? null : letters;
  const all = { kind: "pop", name: DEAD_LETTERS, waiting, capacity: Infinity, fullness, perSecond: 0 };
  return [...buffers.filter((buffer) => !dead.includes(buffer)), ...(waiting === 0 ? [] : [all])];
}

/**
 * Their buffers share no places, so one can be full while the others are empty.
 * @param {Listed} all
 */
function deadLetters({ waiting, fullness }) {
  return waiting === null ? "?" : counted(waiting, "letter") + (fullness === 1 ? ", full" : "");
}

/**
 * Full buffers come first, and those with one place last among them, since they usually hold a token. The rest keep
 * their order, so that rows do not move under the pointer.
 * @param {Listed} buffer
 */
function urgency({ fullness, capacity }) {
  return fullness === 1 ? Math.min(capacity, 2) : 0;
}

/**
 * A page that came over plain HTTP has no `navigator.clipboard`.
 * @param {string} text
 */
function copyText(text) {
  /** @param {ClipboardEvent} event */
  const fill = (event) => {
    event.clipboardData?.setData("text/plain", text);
    event.preventDefault();
  };
  document.addEventListener("copy", fill);
  if (!document.execCommand("copy")) navigator.clipboard?.writeText(text);
  document.removeEventListener("copy", fill);
}

/**
 * Requests come and go at a port that flows, and its row must not jump with them.
 * @param {Listed} port
 */
function isHeldUp({ waiting, perSecond }) {
  return (waiting ?? 0) > 0 && perSecond === 0;
}

/** @param {Listed} port */
function waitingAt({ waiting }) {
  return waiting === null ? "no answer" : waiting > 0 ? `${figure(waiting)} waiting` : "";
}
