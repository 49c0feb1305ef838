import { call, poll } from "./api.js";
import { bar, button, byName, counted, figure, firstRows, keyed, make, show, swatch } from "./dom.js";

const REFRESH_MS = 1500;
const LISTED_ROWS = 100;
const LISTED_ITEMS = 20;
const ITEM_CHARACTERS = 2000;

/** The lists of a connector's ports and buffers, and the details of the one that is chosen. */
export class Panel {
  /** @type {{kind: "port" | "buffer", name: string} | undefined} */
  selection;
  selecting = new AbortController();
  detail = make("section", "card detail");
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
    this.detail.append(make("p", "quiet", "Choose a port to see what it waits for, or a buffer to see its items."));
    this.element = make("aside", "", this.detail, this.search, this.ports, this.buffers);
  }

  get selectedPort() {
    return this.selection?.kind === "port" ? this.selection.name : null;
  }

  /**
   * @param {Description} description
   * @param {Activity} activity
   * @param {Scene["colourOf"]} colourOf
   */
  update(description, activity, colourOf) {
    const servers = new Map(
      description.connector.ports.map((port) => [port.name, description.nodes[port.node].server]),
    );
    const ends = [...activity.ends.values()].sort((left, right) => byName(left.name, right.name));
    const ports = ["put", "take"].flatMap((kind) => ends.filter((end) => end.kind === kind));
    const buffers = ends.filter(
      (end) => end.kind === "pop" && (end.waiting > 0 || !end.name.includes("->dead-letter")),
    );
    this.render = () => {
      /** @param {End} end */
      const wanted = (end) => end.name.toLowerCase().includes(this.search.value.toLowerCase());
      const portRows = firstRows(ports.filter(wanted), LISTED_ROWS, (end) =>
        this.row(
          "port",
          end.name,
          swatch(colourOf(servers.get(end.name) ?? null)),
          make("span", "name", make("span", "", end.name), make("small", "quiet", end.kind)),
          make("span", end.perSecond > 0 ? "quiet" : "warn", end.waiting > 0 ? `${figure(end.waiting)} waiting` : ""),
          make("span", "rate", end.perSecond > 0 ? `${figure(Math.max(1, end.perSecond))}/s` : ""),
        ),
      );
      const bufferRows = firstRows(buffers.filter(wanted), LISTED_ROWS, (end) =>
        this.row(
          "buffer",
          end.name,
          make("span", "name", end.name.replace("->", " → ")),
          make("span", "quiet", `${figure(end.waiting)} of ${figure(end.capacity)}`),
          bar(end.waiting / end.capacity),
        ),
      );
      show(this.ports, [make("h3", "", "Ports"), ...portRows]);
      show(this.buffers, [make("h3", "", "Buffers"), ...bufferRows]);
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
      button(chosen ? "row chosen" : "row", () => this.select(kind, name), ...cells),
    );
  }

  /**
   * @param {"port" | "buffer"} kind
   * @param {string} name
   */
  select(kind, name) {
    this.selection = { kind, name };
    this.selecting.abort();
    this.selecting = new AbortController();
    const { signal } = this.selecting;
    /** @param {HTMLElement[]} rows */
    const present = (rows) => {
      if (!signal.aborted) show(this.detail, [make("h2", "", name.replace("->", " → ")), ...rows]);
    };
    present([make("p", "quiet", "Asking…")]);
    poll(
      REFRESH_MS,
      signal,
      async () => present(await (kind === "port" ? portDetail : bufferDetail)(this.connector, name)),
      (error) => present([make("p", "bad", error.message)]),
    );
    this.render();
    this.onSelect(this.selectedPort);
  }
}

/**
 * @param {string} connector
 * @param {string} port
 */
async function portDetail(connector, port) {
  const [{ causes }, inspection] = await Promise.all([
    call("why", { port: `${connector}/${port}` }),
    call("inspect", { connector, limit: port === "dead-letter" ? LISTED_ITEMS : 1 }),
  ]);
  const clients = inspection.ports.find((candidate) => candidate.name === port)?.clients ?? [];
  return [
    make("h3", "", "Waits for"),
    ...(causes.length === 0 ? [make("p", "quiet", "Nothing just now.")] : []),
    ...firstRows(causes, LISTED_ITEMS, (cause) => make("p", "cause", cause.text)),
    make("h3", "", counted(clients.length, "client")),
    ...firstRows(clients, LISTED_ITEMS, ({ client, done, nextSeq, waiting }) =>
      make(
        "div",
        "row",
        make("span", "name", client),
        make(
          "span",
          "quiet",
          `next ${figure(nextSeq)} · ${figure(nextSeq - done - 1)} kept · ${figure(waiting)} waiting`,
        ),
      ),
    ),
    ...(port === "dead-letter" ? items(inspection.deadLetters) : []),
  ];
}

/**
 * @param {string} connector
 * @param {string} buffer
 */
async function bufferDetail(connector, buffer) {
  const inspection = await call("inspect", { connector, limit: LISTED_ITEMS });
  const content = buffer.includes("->dead-letter")
    ? inspection.deadLetters
    : inspection.buffers.find((candidate) => candidate.name === buffer);
  return content ? items(content) : inspection.unreachable.map((part) => make("p", "cause", part));
}

/** @param {BufferContent | null} content */
function items(content) {
  const shown = content?.items ?? [];
  return [
    make("h3", "", `${counted(content?.fill ?? 0, "item")}, oldest first`),
    ...shown.map((item) => make("code", "item", JSON.stringify(item.value).slice(0, ITEM_CHARACTERS))),
  ];
}
