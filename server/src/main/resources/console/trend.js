// Charts a connector's last ten minutes, as its servers remember them.

import { call, poll } from "./api.js";
import { figure, make, show } from "./dom.js";

const REFRESH_MS = 5000;
const SVG = "http://www.w3.org/2000/svg";

/** @typedef {{name: string, values: (number | null)[]}} Line */

/**
 * @param {string} connector
 * @param {AbortSignal} closed
 */
export function trendCard(connector, closed) {
  const card = make("section", "card trend");
  poll(
    REFRESH_MS,
    closed,
    async () => {
      const names = new Set([connector, connector.replace(/@\d+$/, "")]);
      const [own, whole] = await Promise.all([...names].map((name) => call("trend", { connector: name })));
      card.replaceChildren(...charts(own, whole));
    },
    // Old figures must not pass for new ones.
    () => show(card, [make("p", "quiet", "The last minutes are not known.")]),
  );
  return card;
}

/**
 * @param {Trend} trend
 * @param {Trend | undefined} whole of all partitions, if the connector is one
 */
function charts(trend, whole) {
  const { points, secondsApart, unreachable } = trend;
  const span = `${figure((points.length * secondsApart) / 60)} minutes`;
  const notes = [
    "Only completed puts have a wait.",
    points.some((point) => !point.complete) &&
      "A gap in the rate is not known: a server was away, or has started since.",
  ];
  return [
    ...(whole ? [chart("Rate of all partitions", "/s", span, rates(whole))] : []),
    chart("Rate", "/s", span, rates(trend)),
    chart("Wait of a put", " ms", span, [
      { name: "mean", values: points.map((point) => point.meanWaitMs) },
      { name: "longest", values: points.map((point) => point.longestWaitMs) },
    ]),
    make("p", "quiet", notes.filter(Boolean).join(" ")),
    ...(unreachable.length > 0 ? [make("p", "warn", `Without the share of ${unreachable.join(", ")}.`)] : []),
  ];
}

/**
 * No traffic at the servers that remember a point says nothing of those that do not.
 * @param {Trend} trend
 * @returns {Line[]}
 */
function rates({ points }) {
  const known = points.map((point) =>
    point.complete || point.putsPerSecond + point.takesPerSecond > 0 ? point : null,
  );
  return [
    { name: "puts", values: known.map((point) => point?.putsPerSecond ?? null) },
    { name: "takes", values: known.map((point) => point?.takesPerSecond ?? null) },
  ];
}

/**
 * @param {string} title
 * @param {string} unit
 * @param {string} span
 * @param {Line[]} lines
 */
function chart(title, unit, span, lines) {
  const peak = Math.max(0, ...lines.flatMap((line) => line.values.map((value) => value ?? 0)));
  const nothing = lines[0].values.includes(null) ? "none known" : "none";
  const top = peak === 0 ? nothing : `up to ${peak < 10 ? peak.toFixed(1) : figure(peak)}${unit}`;
  const plot = document.createElementNS(SVG, "svg");
  plot.setAttribute("viewBox", `0 -0.05 ${lines[0].values.length - 1} 1.1`);
  plot.setAttribute("preserveAspectRatio", "none");
  plot.role = "img";
  plot.ariaLabel = `${title} in the last ${span}: ${top}`;
  lines.forEach(({ values }, number) => {
    const path = document.createElementNS(SVG, "path");
    path.setAttribute("class", `line-${number}`);
    path.setAttribute("d", outline(values, peak || 1));
    plot.prepend(path);
  });
  const keys = lines.map(({ name }, number) => make("span", `line-${number}`, name));
  return make(
    "figure",
    "",
    make("div", "row", make("h3", "", title), make("span", "name quiet", top), ...keys),
    plot,
    make("div", "row quiet", make("small", "name", `${span} ago`), make("small", "", "now")),
  );
}

/**
 * A line breaks where there is no value, and a value alone is a dot.
 * @param {(number | null)[]} values
 * @param {number} peak
 */
function outline(values, peak) {
  return values
    .map((value, x) => {
      const joined = (values[x - 1] ?? null) !== null;
      return value === null ? "" : `${joined ? "L" : "M"}${x} ${(1 - value / peak).toFixed(3)}${joined ? "" : "h0"}`;
    })
    .join("");
}
