import { addressOf } from "./address.js";
import { backlogCard } from "./backlogs.js";
import { holdsDeadLetters } from "./details.js";
import { byName, counted, figure, firstRows, keyed, make, show, swatch } from "./dom.js";
import { LoadView } from "./load-view.js";
import { isCutOff } from "./outage.js";
import { serverColours } from "./palette.js";

const LISTED_SERVERS = 100;
const LISTED_SHARDS = 200;
const LISTED_CONNECTORS = 60;

/** @param {Status} status */
export function health(status) {
  const down = status.servers.filter((server) => !server.up).length;
  if (isCutOff(status)) {
    return { level: "bad", text: `${down} of ${counted(status.servers.length, "server")} out of reach` };
  }
  if (status.unavailable > 0) {
    return { level: "bad", text: `${counted(status.unavailable, "shard")} with no leader` };
  }
  if (down > 0) {
    return { level: "warn", text: `${down} of ${counted(status.servers.length, "server")} down` };
  }
  if (shortOfACopy(status) > 0) {
    return { level: "warn", text: `${counted(shortOfACopy(status), "shard")} catching up` };
  }
  const failed = status.servers.find((server) => server.bugs);
  if (failed) {
    return { level: "warn", text: `Server ${failed.id} has met a bug` };
  }
  if (status.problems?.length) {
    return { level: "warn", text: `${counted(status.problems.length, "problem")} for an operator` };
  }
  const troubled = status.connectors.filter((connector) => connector.problems.length > 0).length;
  if (troubled > 0) {
    return { level: "warn", text: `${counted(troubled, "connector")} with a problem` };
  }
  if (status.rest?.problems.length) {
    return { level: "warn", text: "A connector has a problem" };
  }
  if (status.underReplicated > 0) {
    return { level: "good", text: `${counted(status.underReplicated, "shard")} moving` };
  }
  return { level: "good", text: `Healthy · ${counted(status.servers.length, "server")}` };
}

/** @param {Status} status */
function shortOfACopy({ underReplicated, catalog, shards }) {
  return underReplicated - [catalog, ...shards].filter((shard) => shard.onlyMoving).length;
}

/** @returns {View} */
export function clusterView() {
  const head = make("div");
  const load = new LoadView();
  const rest = make("div");
  return {
    element: make("div", "cluster", head, load.element, rest),
    update(status, old) {
      show(head, [
        make("h1", "", "Cluster"),
        totals(status, old),
        ...problems(status),
        ...(isCutOff(status) ? [] : failures(status)),
        ...(old ? [] : backlogCard(status.connectors, true)),
      ]);
      load.element.hidden = old;
      show(rest, [make("h2", "", "Servers"), sites(status, old), make("h2", "", "Shards"), shards(status, old)]);
    },
    close: () => load.close(),
  };
}

/**
 * @param {Status} status
 * @param {boolean} old
 */
function totals(status, old) {
  const up = status.servers.filter((server) => server.up).length;
  const buffers = status.connectors.flatMap((connector) => connector.buffers).filter((each) => !holdsDeadLetters(each));
  const items = figure(status.connectors.reduce((sum, connector) => sum + connector.bufferedItems, 0));
  const short = shortOfACopy(status);
  const [alive, leader] = isCutOff(status) ? ["in reach", "leader in reach"] : ["up", "leader"];
  const unknown = buffers.filter((buffer) => buffer.fill === null).length;
  return make(
    "div",
    "tiles",
    tile(
      `${up} of ${status.servers.length}`,
      `servers ${old ? "were " : ""}${alive}`,
      up < status.servers.length ? "warn" : "",
    ),
    tile(figure(status.unavailable), `shards with no ${leader}`, status.unavailable > 0 ? "bad" : ""),
    tile(figure(short), `shards short of ${status.copies === 5 ? "five copies" : "a copy"}`, short > 0 ? "warn" : ""),
    tile(figure(status.connectors.length + (status.rest?.connectors ?? 0)), "connectors", ""),
    unknown === 0
      ? tile(items, `items in buffers${status.rest ? ` of the first ${figure(status.connectors.length)}` : ""}`, "")
      : tile(
          items === "0" ? "Unknown" : `${items} or more`,
          `items in buffers: ${counted(unknown, "buffer")} did not answer`,
          "warn",
        ),
  );
}

/** @param {Status} status */
function problems(status) {
  const texts = [
    ...(status.problems ?? []),
    ...status.connectors.flatMap((connector) => connector.problems),
    ...(status.rest?.problems ?? []),
  ];
  return firstRows("problems", texts, LISTED_CONNECTORS, (text) => make("p", "problem warn", text));
}

/**
 * For each server that is down, the connectors that have a copy on it.
 * @param {Status} status
 */
function failures(status) {
  const down = status.servers.filter((server) => !server.up).sort((left, right) => byName(left.id, right.id));
  return firstRows("failures", down, LISTED_SERVERS, (server) => {
    const affected = status.connectors
      .map(({ name, fragments }) => ({ name, there: fragments.filter(({ copies }) => copies.includes(server.id)) }))
      .filter(({ there }) => there.length > 0)
      .map(({ name, there }) => ({ name, stopped: there.some((fragment) => !fragment.server) }))
      .sort((left, right) => Number(right.stopped) - Number(left.stopped) || byName(left.name, right.name));
    const links = firstRows(`affected by ${server.id}`, affected, LISTED_CONNECTORS, ({ name, stopped }) => {
      const link = make("a", "", name);
      link.href = addressOf(name);
      const effect = make("span", stopped ? "tag bad" : "tag warn", stopped ? "no leader" : "runs, a copy short");
      return make("span", "row", keyed(name, link), effect);
    });
    const least = status.rest ? "at least " : "";
    const heading = `${server.id} is down, which affects ${least}${counted(affected.length, "connector")}`;
    return make("section", "card failure", make("h2", "", heading), make("div", "affected", ...links));
  });
}

/**
 * @param {string} value
 * @param {string} label
 * @param {string} level
 */
function tile(value, label, level) {
  return make("div", `card tile ${level}`, make("strong", "", value), make("span", "quiet", label));
}

/**
 * @param {Status} status
 * @param {boolean} old
 */
function sites(status, old) {
  const colourOf = serverColours(status);
  const absent = isCutOff(status) ? "out of reach" : "down";
  /** @param {ServerStatus} server */
  const row = (server) => {
    const leads = status.shards.filter((shard) => shard.leader === server.id).length;
    const state = server.up ? stateOf(server, status) : absent;
    return make(
      "div",
      "row",
      swatch(colourOf(server.id)),
      make("strong", "", server.id),
      make("span", "name quiet", `${server.address} · leads ${counted(leads, "shard")}`),
      old
        ? make("span", "tag quiet", server.id === status.answeredBy ? "no answer" : `was ${state}`)
        : make("span", `tag ${state === "up" ? "good" : server.up ? "warn" : "bad"}`, state),
    );
  };
  const names = [...new Set(status.servers.map((server) => server.site))].sort(byName);
  const cards = names.map((site) => {
    const servers = status.servers
      .filter((server) => server.site === site)
      .sort((left, right) => Number(left.up) - Number(right.up) || byName(left.id, right.id));
    return make(
      "section",
      "card",
      make("h3", "", `Site ${site}`),
      ...firstRows(`site ${site}`, servers, LISTED_SERVERS, row),
    );
  });
  return make("div", "sites", ...cards);
}

/**
 * @param {Status} status
 * @param {boolean} old
 */
function shards(status, old) {
  const colourOf = serverColours(status);
  const cutOff = isCutOff(status);
  const none = cutOff ? "none in reach" : "no leader";
  const troubledFirst = [status.catalog, ...status.shards].sort(
    (left, right) => Number(!left.waitingFor) - Number(!right.waitingFor),
  );
  const rows = firstRows("shards", troubledFirst, LISTED_SHARDS, (shard) =>
    make(
      "div",
      "row shard",
      make("strong", "", shard === status.catalog ? "Catalog" : `Shard ${shard.id}`),
      make("span", "row", swatch(colourOf(shard.leader)), make("span", "name", shard.leader ?? none)),
      make("span", "quiet", `copies on ${shard.copies.join(", ")}`),
      make(
        "span",
        shard.waitingFor && !shard.onlyMoving ? "warn" : "quiet",
        (old ? "was " : "") + condition(shard, cutOff),
      ),
    ),
  );
  return make("div", "card", ...rows);
}

/**
 * @param {ServerStatus} server one that is up
 * @param {Status} status
 */
function stateOf({ id, state }, status) {
  if (state !== "draining") {
    return state === "active" ? "up" : state;
  }
  const left = [status.catalog, ...status.shards].filter(({ copies }) => copies.includes(id)).length;
  return left === 0 ? "drained" : `draining, ${figure(left)} ${left === 1 ? "copy" : "copies"} left`;
}

/**
 * @param {ShardStatus} shard
 * @param {boolean} cutOff
 */
function condition({ leader, waitingFor, onlyMoving }, cutOff) {
  if (!leader) {
    return `${cutOff ? "out of reach" : "stopped"}, and waiting for ${waitingFor}`;
  }
  if (onlyMoving) return `running and whole, during ${waitingFor}`;
  return waitingFor ? `running; to be whole it needs ${waitingFor}` : "running, and caught up";
}
