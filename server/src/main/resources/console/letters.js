// The card that says who has dead letters and since when, on the cluster's page and on a connector's.

import { addressOf } from "./address.js";
import { call } from "./api.js";
import { DEAD_LETTERS } from "./details.js";
import { counted, firstRows, keyed, make, rowLimit } from "./dom.js";

const LISTED = 5;
/** A page of letters can have a megabyte, so it is read again only after this long, or once their count has changed. */
const REREAD_MS = 30_000;

/** @type {Map<string, {count: number, readAtMs: number, page?: DeadLetterPage}>} by connector */
const known = new Map();

/**
 * Times and causes show from the refresh after they have been read. There is no card without a letter.
 * @param {{name: string, count: number}[]} connectors
 * @param {boolean} named whether each row names its connector
 */
export function letterCard(connectors, named) {
  const holders = connectors.filter(({ count }) => count > 0).toSorted((left, right) => right.count - left.count);
  for (const { name, count } of holders.slice(0, rowLimit("dead letters", LISTED))) {
    read(name, count);
  }
  const rows = firstRows("dead letters", holders, LISTED, ({ name, count }) => {
    const link = make("a", "", named ? name : "Show them");
    link.href = addressOf(name, { kind: "buffer", name: DEAD_LETTERS });
    const tag = make("span", "tag warn", counted(count, "dead letter"));
    const head = named ? [keyed(link.href, link), tag] : [tag, keyed(link.href, link)];
    return make("div", "backlog", ...head, ...facts(known.get(name)?.page));
  });
  return rows.length === 0 ? [] : [make("section", "card dead", make("h3", "", "Dead letters"), ...rows)];
}

/**
 * @param {string} connector
 * @param {number} count
 */
export function letterLink(connector, count) {
  const link = make("a", "tag warn", counted(count, "dead letter"));
  link.href = addressOf(connector, { kind: "buffer", name: DEAD_LETTERS });
  return count === 0 ? [] : [keyed(link.href, link)];
}

/**
 * @param {string} connector
 * @param {number} count
 */
function read(connector, count) {
  const last = known.get(connector);
  if (!last || (last.page && last.count !== count) || performance.now() - last.readAtMs > REREAD_MS) {
    const entry = { count, readAtMs: performance.now(), page: last?.page };
    known.set(connector, entry);
    call("dead-list", { connector, asText: true }).then(
      (page) =>
        Object.assign(entry, { page: { ...page, letters: page.letters.map((each) => ({ ...each, value: "" })) } }),
      () => Object.assign(entry, { page: undefined }),
    );
  }
}

/** @param {DeadLetterPage | undefined} page */
function facts(page) {
  const dated = (page?.letters ?? [])
    .filter((letter) => letter.at)
    .toSorted((a, b) => `${a.at}`.localeCompare(`${b.at}`));
  const [first, last] = [dated[0], dated.at(-1)];
  if (!last) {
    return [];
  }
  const times = page?.next
    ? `such as at ${last.at}`
    : first === last
      ? `at ${last.at}`
      : `from ${first.at} to ${last.at}`;
  return [make("span", "quiet", times), make("span", "warn reason", last.error ?? "")];
}
