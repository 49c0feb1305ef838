// Finds the steps of a key, or one step by its id, in a connector's recorded history.

import { addressOf, chosenEnd, chosenSearch } from "./address.js";
import { call } from "./api.js";
import { excerpt } from "./details.js";
import { button, counted, make, show } from "./dom.js";

const STEPS_IN_A_PAGE = 50;
const STEP_ID = /^[0-9a-f]{1,15}$/i;

/** The search is a part of the page's address. A partition's page searches all partitions. */
export class HistorySearch {
  element = make("section", "card history");
  #field = make("input");
  #kind = make("select");
  #found = make("div", "found");
  #shown = "";
  #hasProbed = false;
  #askedAt = "";
  #searching = new AbortController();

  /** @param {string} connector */
  constructor(connector) {
    this.connector = connector;
    this.whole = connector.replace(/@\d+$/, "");
    this.element.hidden = true;
    Object.assign(this.#field, { type: "search", ariaLabel: "Search the history" });
    this.#kind.ariaLabel = "Search by";
    const form = make("form", "row", make("h3", "", "History"), this.#kind, this.#field, make("button", "", "Find"));
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      const kind = this.#kind.value === "key" ? "key" : "step";
      const text = this.#field.value;
      location.hash = addressOf(connector, chosenEnd(), text === "" ? null : { kind, text });
      this.#again();
    });
    this.element.append(form, this.#found);
  }

  /**
   * @param {boolean} hasHistory
   * @param {string | undefined} key the field that its steps are found by
   */
  offer(hasHistory, key) {
    this.element.hidden = !hasHistory;
    if (this.#kind.length !== (key ? 2 : 1)) {
      const kinds = key ? ["key", "step"] : ["step"];
      this.#kind.replaceChildren(...kinds.map((kind) => new Option(kind, kind, false, kind === chosenSearch()?.kind)));
    }
    this.#field.placeholder = key ? `A value's ${key}, or a step's id` : "A step's id";
  }

  /** For a name that is not deployed, which may still have its steps. */
  async offerIfKept() {
    if (!this.#hasProbed) {
      this.#hasProbed = true;
      await call("history", { connector: this.whole, since: "0s", limit: 1 }).then(
        () => this.offer(true, "key"),
        () => {},
      );
    }
  }

  /** Takes up the search that the address names. */
  follow() {
    const search = chosenSearch();
    if (JSON.stringify(search ?? null) !== this.#shown) {
      this.#shown = JSON.stringify(search ?? null);
      this.#searching.abort();
      this.#searching = new AbortController();
      this.#askedAt = new Date().toISOString();
      this.#field.value = search?.text ?? "";
      show(this.#found, []);
      if (search) {
        this.#kind.value = search.kind;
        const [first, ...others] = readings(search);
        this.#read(first, others, [], this.#searching.signal);
      }
    }
  }

  /**
   * Reads on until it has a step more, since a page may be empty.
   * @param {Reading & {after?: string}} request
   * @param {Reading[]} others are tried in turn if it finds nothing
   * @param {HTMLElement[]} earlier the rows so far
   * @param {AbortSignal} signal
   */
  async #read(request, others, earlier, signal) {
    this.#found.replaceChildren(...earlier, make("p", "quiet", "Searching…"));
    const asked = { connector: this.whole, ...request, limit: STEPS_IN_A_PAGE, asText: true };
    const page = await call("history", asked).catch((/** @type {Error} */ error) => error);
    if (signal.aborted) {
      return;
    }
    if (page instanceof Error) {
      this.#found.replaceChildren(...earlier, make("p", "bad", page.message));
      return;
    }
    const rows = [...earlier, ...page.steps.map((step) => stepRow(step, this.whole))];
    const after = page.next;
    if (after === null) {
      if (rows.length === 0 && others.length > 0) await this.#read(others[0], others.slice(1), [], signal);
      else this.#found.replaceChildren(...rows, this.#summary(rows.length));
      return;
    }
    const readOn = () => this.#read({ ...request, after }, others, rows, signal);
    if (page.steps.length === 0) await readOn();
    else this.#found.replaceChildren(...rows, button("quiet more", readOn, "Later steps"));
  }

  /**
   * The rest of the page is live, and these steps are not.
   * @param {number} steps
   */
  #summary(steps) {
    const again = button("", () => this.#again(), "Search again");
    const said = `${counted(steps, "step")} in all. That was at ${this.#askedAt}.`;
    return make("p", "row", make("span", "name quiet", said), again);
  }

  #again() {
    this.#shown = "";
    this.follow();
  }
}

/** @typedef {{key?: string, step?: string}} Reading */

/**
 * What the user may have meant, the likeliest first. A key can end with a space, or look like a step's id.
 * @param {import("./address.js").Search} search
 * @returns {Reading[]}
 */
function readings({ kind, text }) {
  const bare = text.trim();
  if (kind === "step") {
    return [{ step: bare }];
  }
  return [{ key: text }, ...(bare === text ? [] : [{ key: bare }]), ...(STEP_ID.test(bare) ? [{ step: bare }] : [])];
}

/**
 * @param {RecordedStep} step
 * @param {string} connector
 */
function stepRow({ step, at, operations }, connector) {
  const lines = operations.map(({ op, port, client, seq, buffer, value, omitted }) =>
    make(
      "div",
      "operation",
      make("span", op === "aside" ? "tag warn" : "tag", op === "aside" ? "set aside" : op),
      make("strong", "", buffer?.replace("->", " → ") ?? port.slice(connector.length).replace(/^\//, "")),
      client !== null && make("span", "quiet", `by ${client} #${seq}`),
      make("code", "", omitted ? "(too large to show)" : excerpt(value)),
      excerpt(value) !== value && "…",
    ),
  );
  return make(
    "div",
    "recorded",
    make("div", "", make("time", "", at), make("code", "quiet", step)),
    make("div", "", ...lines),
  );
}
