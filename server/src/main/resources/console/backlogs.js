// The card that lists backlogs, on the cluster's page and on a connector's.

import { addressOf } from "./address.js";
import { counted, figure, firstRows, keyed, make } from "./dom.js";

const LISTED = 10;
const UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

const LIMITS = {
  places: "all its places are taken",
  memory: "its shard is short of memory",
  "max-bytes": "the connector is at its --max-bytes",
  disk: "a disk is nearly full",
};

/**
 * Those at a limit come first, and then the largest. There is no card without a backlog.
 * @param {ConnectorStatus[]} connectors
 * @param {boolean} named whether each row names its connector
 */
export function backlogCard(connectors, named) {
  const all = connectors
    .flatMap(({ name, backlogs }) => backlogs.map((backlog) => ({ connector: name, ...backlog })))
    .sort((left, right) => severity(right) - severity(left) || right.bytes - left.bytes);
  const rows = firstRows(
    "backlogs",
    all,
    LISTED,
    ({ connector, buffer, items, bytes, oldestMs, growthPerSecond, limit, laggard }) => {
      const link = make("a", "", `${named ? `${connector}: ` : ""}${buffer.replace("->", " → ")}`);
      link.href = addressOf(connector, { kind: "buffer", name: buffer });
      const facts = [counted(items, "item"), size(bytes), `oldest ${age(oldestMs)}`, trend(growthPerSecond)];
      return make(
        "div",
        "backlog",
        keyed(link.href, link),
        make("span", "quiet", facts.join(" · ")),
        laggard !== undefined && make("span", "quiet", `${laggard.client} is ${counted(laggard.lag, "item")} behind.`),
        limit !== null && make("span", "warn", `Writers wait: ${LIMITS[limit]}.`),
      );
    },
  );
  return all.length === 0 ? [] : [make("section", "card backlogs", make("h3", "", "Backlogs"), ...rows)];
}

/** @param {Backlog} backlog */
function severity({ limit }) {
  return Object.keys(LIMITS).indexOf(limit ?? "");
}

/** @param {number} bytes */
function size(bytes) {
  const unit = Math.floor(Math.log2(Math.max(1, bytes)) / 10);
  return `${(bytes / 1024 ** unit).toFixed(Math.min(unit, 1))} ${UNITS[unit]}`;
}

/** @param {number} ms */
export function age(ms) {
  const [days, hours, minutes, seconds] = [86_400, 3600, 60, 1].map((unit) => Math.floor(ms / 1000 / unit));
  if (days > 0) return `${days}d ${hours % 24}h`;
  if (hours > 0) return `${hours}h ${minutes % 60}m`;
  return `${minutes > 0 ? `${minutes}m ` : ""}${seconds % 60}s`;
}

/** @param {number | null} growth */
function trend(growth) {
  if (!growth) return growth === null ? "trend not known" : "steady";
  const rate = Math.abs(growth);
  return `${growth > 0 ? "grows" : "shrinks"} ${rate < 10 ? rate.toFixed(1) : figure(rate)}/s`;
}
