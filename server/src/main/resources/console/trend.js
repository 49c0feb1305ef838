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
    async () => card.replaceChildren(...charts(await call("trend", { connector }))),
    // Old figures must not pass for new ones.
    () => show(card, [make("p", "quiet", "The last minutes are not known.")]),
  );
  return card;
}

/** @param {Trend} trend */
function charts({ points, secondsApart, unreachable }) {
  const span = `${figure((points.length * secondsApart) / 60)} minutes`;
  return [
    chart("Rate", "/s", span, [
      { name: "puts", values: points.map((point) => point.putsPerSecond) },
      { name: "takes", values: points.map((point) => point.takesPerSecond) },
    ]),
    chart("Wait of a put", " ms", span, [
      { name: "mean", values: points.map((point) => point.meanWaitMs) },
      { name: "longest", values: points.map((point) => point.longestWaitMs) },
    ]),
    ...(unreachable.length > 0 ? [make("p", "warn", `Without the share of ${unreachable.join(", ")}.`)] : []),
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
  const top = peak === 0 ? "none" : `up to ${peak < 10 ? peak.toFixed(1) : figure(peak)}${unit}`;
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
