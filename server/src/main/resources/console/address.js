// What the user has chosen lives in the page's address, so that it survives a reload and can be passed on.

/** @typedef {{kind: "port" | "buffer", name: string}} Choice */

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

/**
 * @param {string} connector
 * @param {Choice} [end]
 */
export function addressOf(connector, end) {
  return `#${new URLSearchParams({ connector, ...(end && { [end.kind]: end.name }) })}`;
}
