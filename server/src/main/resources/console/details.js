// What the panel says of the port or buffer that is chosen.

import { call } from "./api.js";
import { age } from "./backlogs.js";
import { counted, figure, firstRows, make, moreButton, rowLimit } from "./dom.js";
import { LogPages } from "./log-pages.js";

const LISTED_ITEMS = 20;
/** The most that `inspect` lists. */
const MOST_ITEMS = 10_000;
const ITEM_CHARACTERS = 2000;

/** Stands for all of a connector's buffers of dead letters. */
export const DEAD_LETTERS = "dead letters";

/**
 * @param {string} connector
 * @param {string} port
 */
export async function portDetail(connector, port) {
  const [{ causes }, inspection] = await Promise.all([
    call("why", { port: `${connector}/${port}` }),
    call("inspect", { connector, limit: 1, asText: true }),
  ]);
  const buffers = new Map(inspection.buffers.map((buffer) => [buffer.name, buffer]));
  /** @param {Explanation["causes"][number]} cause */
  const fullBuffer = ({ kind, name }) =>
    kind === "buffer-full" || kind === "over-limit" ? buffers.get(name) : undefined;
  causes.sort((left, right) => Number(!fullBuffer(left)) - Number(!fullBuffer(right)));
  return [
    make("h3", "", "Waits for"),
    ...(causes.length === 0 ? [make("p", "quiet", "Nothing just now.")] : []),
    ...firstRows("causes", causes, LISTED_ITEMS, (cause) => {
      const buffer = fullBuffer(cause);
      const fill = buffer && fillOf(buffer.fill, buffer.capacity, buffer.itemsInGroups !== undefined);
      return make("p", "cause", fill ? `${cause.text} (${fill})` : cause.text);
    }),
    ...clients(inspection, port),
    ...(port === "dead-letter" ? await deadLetters(connector, inspection) : []),
  ];
}

/**
 * @param {string} connector
 * @param {string} buffer
 * @param {() => void} askAgain
 */
export function bufferDetails(connector, buffer, askAgain) {
  const pages = new LogPages(connector, buffer, item, askAgain);
  return () => bufferDetail(connector, buffer, pages);
}

/**
 * @param {string} connector
 * @param {string} buffer
 * @param {LogPages} pages
 */
async function bufferDetail(connector, buffer, pages) {
  const limit = buffer === DEAD_LETTERS ? 1 : itemLimit();
  const inspection = await call("inspect", { connector, limit, asText: true });
  if (buffer === DEAD_LETTERS) {
    return deadLetters(connector, inspection);
  }
  const content = [...inspection.buffers, ...inspection.cells].find((candidate) => candidate.name === buffer);
  if (content?.log) {
    return logDetail(content.log, pages);
  }
  if (content) {
    return items(inspection, content);
  }
  if (!buffer.includes(":$")) {
    return [make("p", "bad", "The connector has no such buffer.")];
  }
  return inspection.unreachable.length > 0
    ? silence(inspection)
    : [make("p", "quiet", "The cell is empty, or holds what it began with.")];
}

/**
 * @param {LogStatus} log
 * @param {LogPages} pages
 */
async function logDetail(log, pages) {
  return [
    make("h3", "", counted(log.subscribers, "subscriber")),
    ...firstRows("subscribers", log.slowest, LISTED_ITEMS, subscriberRow),
    make(
      "h3",
      "",
      log.oldest === log.next ? `Empty; the next offset is ${log.next}` : `Offsets ${log.oldest} to ${log.next - 1}`,
    ),
    ...(await pages.show(log)),
  ];
}

/** @param {Subscriber} subscriber */
function subscriberRow({ client, lag, lagMs, throwaway, where, lastFailure }) {
  const facts = [
    lag === 0 ? "up to date" : `${counted(lag, "item")} and ${age(lagMs)} behind`,
    throwaway && "throwaway",
    where,
  ];
  return make(
    "div",
    "backlog",
    make("span", "name", client),
    make("span", "quiet", facts.filter(Boolean).join(" · ")),
    lastFailure !== undefined && make("span", "warn", lastFailure),
  );
}

function itemLimit() {
  return Math.min(MOST_ITEMS, rowLimit("items", LISTED_ITEMS));
}

/**
 * Only `dead-list` has their causes.
 * @param {string} connector
 * @param {Inspection} inspection
 */
async function deadLetters(connector, inspection) {
  const wanted = Math.min(itemLimit(), inspection.deadLetters.fill ?? 0);
  /** @type {Item[]} */
  const letters = [];
  /** @type {DeadLetterPage | undefined} */
  let page;
  while (letters.length < wanted && page?.next !== null) {
    page = await call("dead-list", { connector, after: page?.next, asText: true });
    letters.push(...page.letters);
  }
  return items(inspection, { ...inspection.deadLetters, items: letters.slice(0, wanted) });
}

/** @param {{name: string}} buffer */
export function holdsDeadLetters(buffer) {
  return buffer.name.includes("->dead-letter");
}

/**
 * @param {number | null} fill
 * @param {number} capacity
 * @param {boolean} groups whether they count a join's groups, and not items
 */
export function fillOf(fill, capacity, groups = false) {
  return `${fill === null ? "?" : figure(fill)} of ${groups ? counted(capacity, "group") : figure(capacity)}`;
}

/**
 * @param {Inspection} inspection
 * @param {string} port
 */
function clients(inspection, port) {
  const known = inspection.ports.find((candidate) => candidate.name === port)?.clients;
  if (!known) {
    return [make("h3", "", "Clients not known"), ...silence(inspection)];
  }
  return [
    make("h3", "", counted(known.length, "client")),
    ...firstRows("clients", known, LISTED_ITEMS, ({ client, done, nextSeq, waiting }) =>
      make(
        "div",
        "row client",
        make("span", "name", client),
        make(
          "span",
          "quiet",
          `next ${figure(nextSeq)} · ${figure(nextSeq - done - 1)} kept · ${figure(waiting)} waiting`,
        ),
      ),
    ),
  ];
}

/**
 * @param {Inspection} inspection
 * @param {BufferContent} content
 */
function items(inspection, { fill, itemsInGroups, contents, items: shown }) {
  const hidden = (fill ?? 0) - shown.length;
  // Fewer items than were asked for are all that fit in an answer.
  const more =
    shown.length < rowLimit("items", LISTED_ITEMS)
      ? make("p", "quiet more", `and ${figure(hidden)} more`)
      : moreButton("items", shown.length, hidden);
  return [
    make("h3", "", fill === null ? "Number of items not known" : `${held(fill, itemsInGroups)}, oldest first`),
    ...(fill === null ? silence(inspection) : []),
    ...(contents ? [make("p", "quiet", contents)] : []),
    ...byState(shown, contents),
    ...(hidden > 0 ? [more] : []),
  ];
}

/**
 * A delay lists its due items first.
 * @param {Item[]} shown
 * @param {string} contents
 */
function byState(shown, contents = "") {
  const due = Number(/^(\d+) due\b/.exec(contents)?.[1] ?? 0);
  const rest = /\d+ (not due yet|behind those)/.exec(contents)?.[1];
  /** @type {(state: string | undefined, items: Item[]) => HTMLElement[]} */
  const group = (state, items) => [
    ...(state && items.length > 0 ? [make("h3", "state", state)] : []),
    ...items.flatMap(item),
  ];
  return [...group("due", shown.slice(0, due)), ...group(rest, shown.slice(due))];
}

/**
 * @param {number} fill
 * @param {number | undefined} itemsInGroups
 */
function held(fill, itemsInGroups) {
  return itemsInGroups === undefined
    ? counted(fill, "item")
    : `${counted(itemsInGroups, "item")} in ${counted(fill, "group")}`;
}

/** @param {string} value */
export function excerpt(value) {
  return value.slice(0, ITEM_CHARACTERS).replace(/\p{Surrogate}$/u, "");
}

/** @param {Item} item */
function item({ value, opaque, omitted, buffer, error, at }) {
  const start = excerpt(value);
  const notes = [
    ...(opaque ? ["Opaque bytes."] : []),
    ...(start.length < value.length ? [`Cut short: ${figure(value.length - start.length)} more characters.`] : []),
  ];
  return [
    make("code", "item", omitted ? "(too large to show)" : start),
    ...(error ? [make("p", "cause warn", `From ${buffer?.replace("->", " → ")}: ${error}`)] : []),
    ...(at ? [make("p", "quiet more", `Set aside at ${at}`)] : []),
    ...notes.map((note) => make("p", "quiet more", note)),
  ];
}

/** @param {Inspection} inspection */
function silence(inspection) {
  return inspection.unreachable.map((part) => make("p", "warn", `No answer from ${part}.`));
}
