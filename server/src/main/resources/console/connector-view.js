import { activityOf } from "./activity.js";
import { addressOf, chosenEnd, chosenSearch } from "./address.js";
import { call, poll } from "./api.js";
import { button, byName, counted, firstRows, make, show, swatch } from "./dom.js";
import { buildGraph, foldable, isCut } from "./graph.js";
import { HistorySearch } from "./history.js";
import { layOut } from "./layout.js";
import { serverColours } from "./palette.js";
import { Panel } from "./panel.js";
import { siblings } from "./partitions.js";
import { Picture } from "./picture.js";
import { stepLog } from "./step-log.js";
import { trendCard } from "./trend.js";

const REFRESH_MS = 1000;
const SERVERS_IN_LEGEND = 9;

/**
 * The page of one connector.
 * @implements {View}
 */
export class ConnectorView {
  closing = new AbortController();
  /** @type {{description: Description, activity: Activity, atMs: number} | undefined} */
  latest;
  /** @type {Graph} */
  graph = { vertices: [], edges: [] };
  /** @type {Set<string>} */
  folded = new Set();
  shape = "";
  tracing = new AbortController();
  facts = make("p", "quiet facts");
  partitions = make("p", "partitions");
  problem = make("p", "problem");
  legend = make("div", "legend");

  /**
   * @param {string} name
   * @param {Status} status
   */
  constructor(name, status) {
    const closed = this.closing.signal;
    this.name = name;
    this.status = status;
    this.colourOf = serverColours(status);
    this.picture = new Picture(closed, (vertex) => this.choose(vertex));
    this.panel = new Panel(name, closed, (port) => this.reveal(port));
    this.history = new HistorySearch(name);
    this.log = this.newStepLog();
    this.foldButton = button("", () => this.toggleFolds());
    this.foldButton.hidden = true;
    const tools = make(
      "div",
      "tools",
      this.foldButton,
      button("", () => this.picture.zoom(1 / 1.6), "Zoom out"),
      button("", () => this.picture.zoom(1.6), "Zoom in"),
      button("", () => this.picture.fit(), "Fit"),
    );
    const title = [make("h1", "name", name), this.facts, this.partitions, this.panel.notice];
    this.element = make(
      "div",
      "connector",
      make("header", "", make("div", "name", ...title), tools),
      make("div", "stage card", this.problem, this.picture.element, this.legend),
      make("div", "past", this.history.element, trendCard(name, closed), this.log),
      this.panel.element,
    );
    poll(
      REFRESH_MS,
      closed,
      async () => this.present(await call("describe", { connector: name })),
      (error) => this.fail(error),
    );
  }

  /** @param {Status} status */
  update(status) {
    this.status = status;
    this.colourOf = serverColours(status);
    show(this.partitions, siblings(status, this.name));
    this.panel.select(chosenEnd());
    this.history.follow();
  }

  newStepLog() {
    this.tracing.abort();
    this.tracing = new AbortController();
    return stepLog(this.name, AbortSignal.any([this.closing.signal, this.tracing.signal]));
  }

  close() {
    this.closing.abort();
  }

  /**
   * Old figures must not pass for new ones, so only the connector's shape stays.
   * @param {Error} error
   */
  fail(error) {
    if (this.latest) this.present({ ...this.latest.description, ends: [], unreachable: ["the connector"] });
    else this.history.offerIfKept();
    this.element.classList.add("unknown");
    this.problem.textContent = error.message;
  }

  /** @param {Description} description */
  present(description) {
    this.element.classList.remove("unknown");
    if (this.latest && this.latest.description.ifVersion !== description.ifVersion) {
      // The steps so far were those of the connector that had this name before.
      const old = this.log;
      this.log = this.newStepLog();
      old.replaceWith(this.log);
    }
    const atMs = performance.now();
    const shape = JSON.stringify([description.connector, description.nodes.map((node) => node.shard)]);
    const activity = activityOf(description, this.latest?.activity, (atMs - (this.latest?.atMs ?? 0)) / 1000);
    this.latest = { description, activity, atMs };
    const silent = description.unreachable.join("; ");
    this.problem.textContent = [
      ...(silent ? [`No answer from ${silent}. What is there is not known.`] : []),
      ...(description.unconfirmed ? ["Unconfirmed: the connector may have been changed or undeployed."] : []),
    ].join(" ");
    if (shape !== this.shape) {
      this.shape = shape;
      this.fold(foldable(description));
      this.reveal(this.panel.selectedPort);
    }
    this.facts.textContent = facts(description, activity);
    this.showLegend(description);
    const deployed = this.status.connectors.find((connector) => connector.name === this.name);
    const recording = description.settings.history;
    this.history.offer(recording !== undefined || deployed?.historyBytes !== undefined, recording?.key);
    this.panel.update(description, activity, deployed, this.colourOf);
    this.draw();
  }

  /** @param {Set<string>} instances */
  fold(instances) {
    if (this.latest) {
      this.folded = instances;
      this.graph = buildGraph(this.latest.description, instances);
      layOut(this.graph);
      this.foldButton.hidden = foldable(this.latest.description).size === 0;
      this.foldButton.textContent = instances.size > 0 ? "Unfold all" : "Fold";
      this.draw();
    }
  }

  toggleFolds() {
    this.fold(this.latest && this.folded.size === 0 ? foldable(this.latest.description) : new Set());
  }

  /** @param {Vertex} vertex */
  choose(vertex) {
    if (vertex.kind === "port") {
      location.hash = addressOf(this.name, { kind: "port", name: vertex.label }, chosenSearch());
    } else if (vertex.kind === "fold") {
      this.fold(new Set([...this.folded].filter((instance) => instance !== vertex.label)));
      const opened = this.graph.vertices.find((candidate) => candidate.node === vertex.node);
      if (opened) this.picture.reveal(opened);
    }
  }

  /** @param {string | null} port */
  reveal(port) {
    const vertex = this.graph.vertices.find((candidate) => candidate.kind === "port" && candidate.label === port);
    if (vertex) this.picture.reveal(vertex);
    this.draw();
  }

  draw() {
    if (this.latest) {
      const { graph, colourOf } = this;
      this.picture.show({ ...this.latest, graph, colourOf, selectedPort: this.panel.selectedPort });
    }
  }

  /** @param {Description} description */
  showLegend(description) {
    const servers = [...new Set(description.nodes.filter((node) => node.shard >= 0).map((node) => node.server))];
    show(this.legend, [
      ...firstRows(
        "legend",
        servers.sort((left, right) => byName(left ?? "", right ?? "")),
        SERVERS_IN_LEGEND,
        (server) => make("span", "row", swatch(this.colourOf(server)), make("span", "", server ?? "no leader known")),
      ),
      make("span", "name"),
      ...["region", "flowing", "idle", "buffer", "cut"].map((key) =>
        make("span", "row", make("i", `key ${key}`), make("span", "", key)),
      ),
    ]);
  }
}

/**
 * @param {Description} description
 * @param {Activity} activity
 */
function facts(description, activity) {
  const { channels } = description.connector;
  const placed = description.nodes.filter((node) => node.shard >= 0);
  const flowing = activity.flowing.reduce((sum, flag) => sum + flag, 0);
  // As `check` counts: a router stands for the plain channels that Reo builds it from.
  const sizes = channels.map(({ primitive, outputs }) => (primitive.is === "Router" ? 2 + 3 * outputs.length : 1));
  const size = sizes.reduce((sum, each) => sum + each, 0);
  return [
    counted(size, "channel"),
    counted(new Set(placed.map((node) => node.region)).size, "region"),
    counted(channels.filter((channel) => isCut(description, channel)).length, "cut"),
    counted(new Set(placed.map((node) => node.server).filter(Boolean)).size, "server"),
    flowing > 0 ? "flowing" : description.unreachable.length > 0 ? "flow not known" : "at rest",
  ].join(" · ");
}
