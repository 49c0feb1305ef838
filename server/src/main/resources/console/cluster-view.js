import { byName, counted, figure, firstRows, make, show, swatch } from "./dom.js";
import { serverColours } from "./palette.js";

const LISTED_SERVERS = 100;
const LISTED_SHARDS = 200;

/** @param {Status} status */
export function health(status) {
  const down = status.servers.filter((server) => !server.up).length;
  if (status.unavailable > 0) {
    return { level: "bad", text: `${counted(status.unavailable, "shard")} with no leader` };
  }
  if (down > 0) {
    return { level: "warn", text: `${down} of ${counted(status.servers.length, "server")} down` };
  }
  if (status.underReplicated > 0) {
    return { level: "warn", text: `${counted(status.underReplicated, "shard")} catching up` };
  }
  return { level: "good", text: `Healthy · ${counted(status.servers.length, "server")}` };
}

/** @returns {View} */
export function clusterView() {
  const element = make("div", "cluster");
  return {
    element,
    update: (status) =>
      show(element, [
        make("h1", "", "Cluster"),
        totals(status),
        make("h2", "", "Servers"),
        sites(status),
        make("h2", "", "Shards"),
        shards(status),
      ]),
    close() {},
  };
}

/** @param {Status} status */
function totals(status) {
  const up = status.servers.filter((server) => server.up).length;
  const buffers = status.connectors.flatMap((connector) => connector.buffers);
  return make(
    "div",
    "tiles",
    tile(`${up} of ${status.servers.length}`, "servers up", up < status.servers.length ? "warn" : ""),
    tile(figure(status.unavailable), "shards with no leader", status.unavailable > 0 ? "bad" : ""),
    tile(figure(status.underReplicated), "shards short of a copy", status.underReplicated > 0 ? "warn" : ""),
    tile(figure(status.connectors.length), "connectors", ""),
    tile(figure(buffers.reduce((sum, buffer) => sum + (buffer.fill ?? 0), 0)), "items in buffers", ""),
  );
}

/**
 * @param {string} value
 * @param {string} label
 * @param {string} level
 */
function tile(value, label, level) {
  return make("div", `card tile ${level}`, make("strong", "", value), make("span", "quiet", label));
}

/** @param {Status} status */
function sites(status) {
  const colourOf = serverColours(status);
  /** @param {ServerStatus} server */
  const row = (server) => {
    const leads = status.shards.filter((shard) => shard.leader === server.id).length;
    const state = server.up && server.state === "active" ? "up" : server.up ? server.state : "down";
    return make(
      "div",
      "row",
      swatch(colourOf(server.id)),
      make("strong", "", server.id),
      make("span", "name quiet", `${server.address} · leads ${counted(leads, "shard")}`),
      make("span", `tag ${state === "up" ? "good" : server.up ? "warn" : "bad"}`, state),
    );
  };
  const names = [...new Set(status.servers.map((server) => server.site))].sort(byName);
  const cards = names.map((site) => {
    const servers = status.servers
      .filter((server) => server.site === site)
      .sort((left, right) => Number(left.up) - Number(right.up) || byName(left.id, right.id));
    return make("section", "card", make("h3", "", `Site ${site}`), ...firstRows(servers, LISTED_SERVERS, row));
  });
  return make("div", "sites", ...cards);
}

/** @param {Status} status */
function shards(status) {
  const colourOf = serverColours(status);
  const troubledFirst = [status.catalog, ...status.shards].sort(
    (left, right) => Number(!left.waitingFor) - Number(!right.waitingFor),
  );
  const rows = firstRows(troubledFirst, LISTED_SHARDS, (shard) =>
    make(
      "div",
      "row shard",
      make("strong", "", shard === status.catalog ? "Catalog" : `Shard ${shard.id}`),
      make("span", "row", swatch(colourOf(shard.leader)), make("span", "name", shard.leader ?? "no leader")),
      make("span", "quiet", `copies on ${shard.copies.join(", ")}`),
      make(
        "span",
        shard.waitingFor ? "warn" : "quiet",
        shard.waitingFor ? `waiting for ${shard.waitingFor}` : "caught up",
      ),
    ),
  );
  return make("div", "card", ...rows);
}
