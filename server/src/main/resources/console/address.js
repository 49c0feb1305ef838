// What the user has chosen lives in the page's address, so that it survives a reload and can be passed on.

/** @typedef {{kind: "port" | "buffer", name: string}} Choice */
/** @typedef {{kind: "key" | "step", text: string}} Search */

function fields() {
  return new URLSearchParams(location.hash.slice(1));
}

export function chosenConnector() {
  return fields().get("connector");
}

/** @returns {Choice | undefined} */
export function chosenEnd() {
  const kind = fields().has("port") ? "port" : "buffer";
  const name = fields().get(kind);
  return name === null ? undefined : { kind, name };
}

/** @returns {Search | undefined} */
export function chosenSearch() {
  const kind = fields().has("key") ? "key" : "step";
  const text = fields().get(kind);
  return text === null ? undefined : { kind, text };
}

/**
 * @param {string} connector
 * @param {Choice} [end]
 * @param {Search | null} [search]
 */
export function addressOf(connector, end, search) {
  const chosen = { ...(end && { [end.kind]: end.name }), ...(search && { [search.kind]: search.text }) };
  return `#${new URLSearchParams({ connector, ...chosen })}`;
}
