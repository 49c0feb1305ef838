import { poll, trace } from "./api.js";
import { button, figure, make, show } from "./dom.js";
import { inTurn } from "./turns.js";

const KEPT_STEPS = 6;
const REDRAW_MS = 250;
const LISTED_ENDS = 6;
/** Tracing costs the cluster work, so after so many steps it rests. */
const STEPS_AT_A_TIME = 200;
const REST_MS = 1000;

/**
 * The latest steps of a connector, followed while the tab is visible.
 * @param {string} connector
 * @param {AbortSignal} closed
 */
export function stepLog(connector, closed) {
  const rows = make("div", "steps", make("p", "quiet", "Waiting for a step. Earlier ones are not shown."));
  const note = make("span", "quiet");
  const problem = make("span", "bad");
  const toggle = button("", () => (following.signal.aborted ? follow() : pause()));
  let following = new AbortController();
  /** @type {string[]} */
  let latest = [];

  function pause() {
    following.abort();
    toggle.textContent = "Follow steps";
    rows.classList.add("paused");
  }

  function follow() {
    following = new AbortController();
    const signal = AbortSignal.any([closed, following.signal]);
    toggle.textContent = "Pause to read";
    rows.classList.remove("paused");
    poll(
      REST_MS,
      signal,
      () => followAWhile(signal),
      (error) => {
        problem.textContent = error.message;
      },
      // A trace that lasts long is not a slow call, so it earns no longer rest.
      REST_MS,
    );
  }

  /** @param {AbortSignal} stopped */
  async function followAWhile(stopped) {
    const enough = new AbortController();
    const signal = AbortSignal.any([stopped, enough.signal]);
    // A browser has few connections to a server, and a hidden tab must not keep one.
    document.addEventListener("visibilitychange", () => enough.abort(), { signal });
    try {
      await inTurn(signal, (othersWait) => read(signal, enough, othersWait));
    } catch (error) {
      if (!signal.aborted) throw error;
    } finally {
      enough.abort();
    }
  }

  /**
   * @param {AbortSignal} signal
   * @param {AbortController} enough
   * @param {() => Promise<boolean>} othersWait
   */
  async function read(signal, enough, othersWait) {
    const startedMs = performance.now();
    let seen = 0;
    /** @param {string} why */
    const rest = (why) => {
      note.textContent = `A sample: ${why}`;
      enough.abort();
    };
    const timer = setInterval(async () => {
      redraw();
      if (performance.now() - startedMs < REST_MS) return;
      if (await othersWait()) rest("this server's pages take turns");
      else if (!signal.aborted) note.textContent = "";
    }, REDRAW_MS);
    try {
      await trace(connector, signal, (lines) => {
        problem.textContent = "";
        latest = latest.concat(lines).slice(-KEPT_STEPS);
        seen += lines.length;
        if (seen >= STEPS_AT_A_TIME && seen > (performance.now() - startedMs) / 20) rest("there are too many to show");
      });
    } finally {
      clearInterval(timer);
      redraw();
    }
  }

  function redraw() {
    if (latest.length > 0) show(rows, latest.map((line) => stepRow(JSON.parse(line))).reverse());
  }

  follow();
  return make(
    "section",
    "card log",
    make("div", "row", make("h3", "name", "Latest steps"), problem, note, toggle),
    rows,
  );
}

/** @param {Step} step */
function stepRow({ step, at, negotiated, uses }) {
  const names = uses
    .slice(0, LISTED_ENDS)
    .map((use) => use.name.replace("->", "→") + (use.client ? ` by ${use.client}` : ""));
  const more = uses.length > LISTED_ENDS ? ` and ${figure(uses.length - LISTED_ENDS)} more` : "";
  return make(
    "div",
    "row step",
    make("time", "quiet", at?.slice("2030-01-31T".length) ?? ""),
    make("code", "quiet", step),
    make("span", "tag", negotiated ? "negotiated" : "local"),
    make("span", "name", names.join(", ") + more),
    make("code", "name quiet", uses.find((use) => use.value !== null)?.value ?? ""),
  );
}
