import { trace } from "./api.js";
import { button, make, show } from "./dom.js";

const KEPT_STEPS = 6;
const REDRAW_MS = 250;
const LISTED_ENDS = 6;

/**
 * The latest steps of a connector. Tracing costs the cluster work, so it runs only when asked.
 * @param {string} connector
 * @param {AbortSignal} closed
 */
export function stepLog(connector, closed) {
  const rows = make("div", "steps");
  const toggle = button("", () => (following ? following.abort() : follow()), "Follow steps");
  /** @type {AbortController | undefined} */
  let following;

  async function follow() {
    following = new AbortController();
    const signal = AbortSignal.any([closed, following.signal]);
    toggle.textContent = "Pause";
    show(rows, [make("p", "quiet", "Waiting for a step…")]);
    /** @type {string[]} */
    let latest = [];
    const timer = setInterval(() => {
      if (latest.length > 0) show(rows, latest.map((line) => stepRow(JSON.parse(line))).reverse());
    }, REDRAW_MS);
    try {
      await trace(connector, signal, (lines) => {
        latest = latest.concat(lines).slice(-KEPT_STEPS);
      });
    } catch (error) {
      if (!signal.aborted && error instanceof Error) show(rows, [make("p", "bad", error.message)]);
    } finally {
      clearInterval(timer);
      following = undefined;
      toggle.textContent = "Follow steps";
    }
  }

  return make("section", "card log", make("div", "row", make("h3", "name", "Steps"), toggle), rows);
}

/** @param {Step} step */
function stepRow({ step, negotiated, uses }) {
  const names = uses.slice(0, LISTED_ENDS).map((use) => use.name.replace("->", "→"));
  return make(
    "div",
    "row step",
    make("code", "quiet", step),
    make("span", "tag", negotiated ? "negotiated" : "local"),
    make("span", "name", names.join(", ") + (uses.length > LISTED_ENDS ? ", …" : "")),
    make("code", "name quiet", uses.find((use) => use.value !== null)?.value ?? ""),
  );
}
