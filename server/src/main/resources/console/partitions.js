import { addressOf } from "./address.js";
import { counted, firstRows, keyed, make } from "./dom.js";

const LISTED_PARTITIONS = 32;

/**
 * A connector's partitions, by index.
 * @param {Status} status
 * @param {string} whole the name that stands for them all
 */
export function partitionsOf(status, whole) {
  return status.connectors
    .filter((connector) => connector.partition?.of === whole)
    .sort((left, right) => (left.partition?.index ?? 0) - (right.partition?.index ?? 0));
}

/**
 * Says which partition a connector is, and links to the others. Those that run another version are marked.
 * @param {Status} status
 * @param {string} name
 */
export function siblings(status, name) {
  const own = status.connectors.find((connector) => connector.name === name)?.partition;
  if (!own) {
    return [];
  }
  const all = partitionsOf(status, own.of);
  const links = firstRows("partitions", all, LISTED_PARTITIONS, (connector) => {
    const differs = connector.partition?.version !== own.version;
    const link = make("a", differs ? "tag warn" : "tag", `@${connector.partition?.index}`);
    link.href = addressOf(connector.name);
    link.title = differs ? "It runs another version." : "";
    link.ariaCurrent = connector.name === name ? "page" : null;
    return keyed(connector.name, link);
  });
  const by = own.key === null ? "the writer's name" : `the key ${own.key}`;
  return [
    make("span", "quiet", `${own.of} has ${counted(own.count, "partition")} by ${by}:`),
    ...links,
    ...total(all, own.count),
  ];
}

/**
 * @param {ConnectorStatus[]} partitions
 * @param {number} count
 */
function total(partitions, count) {
  const isKnown =
    partitions.length === count && partitions.every(({ buffers }) => buffers.every(({ fill }) => fill !== null));
  const items = partitions.reduce((sum, partition) => sum + partition.bufferedItems, 0);
  return [make("span", "quiet", `Together they hold ${isKnown ? "" : "at least "}${counted(items, "item")}.`)];
}
