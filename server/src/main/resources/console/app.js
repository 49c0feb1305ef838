import { addressOf, chosenConnector, chosenSearch } from "./address.js";
import { ApiError, call, hasToken, poll, useToken } from "./api.js";
import { clusterView, health } from "./cluster-view.js";
import { ConnectorView } from "./connector-view.js";
import { bar, byName, find, firstRows, keyed, make, orNoMatch, shortenLists, show } from "./dom.js";
import { isCutOff, Outage } from "./outage.js";
import { partitionsOf } from "./partitions.js";

const STATUS_INTERVAL_MS = 2000;
const LISTED_CONNECTORS = 500;

const search = find("search", HTMLInputElement);
const signIn = find("sign-in", HTMLDialogElement);
const outage = new Outage();

/** @type {Status | undefined} */
let status;
/** @type {View | undefined} */
let view;
let viewedConnector = chosenConnector();
/** @type {ConnectorStatus[]} the connectors of later pages that are searched for, or open */
let fetched = [];

function render() {
  outage.render();
  if (outage.old) {
    document.body.classList.add("stale");
    showHealth(outage.silent ? { level: "bad", text: outage.headline } : { level: "warn", text: "Connecting…" });
  }
  if (!status) {
    return;
  }
  const firstPage = new Set(status.connectors.map((connector) => connector.name));
  const known = [...status.connectors, ...fetched.filter((connector) => !firstPage.has(connector.name))];
  const [firstPartition] = partitionsOf({ ...status, connectors: known }, chosenConnector() ?? "");
  if (firstPartition) {
    location.replace(addressOf(firstPartition.name, undefined, chosenSearch()));
    return;
  }
  const opening = !view;
  if (!view) {
    const name = chosenConnector();
    view = name === null ? clusterView() : new ConnectorView(name, status);
    document.title = name === null ? "Tidelock" : `${name} · Tidelock`;
    find("view", HTMLElement).replaceChildren(view.element);
  }
  const shown = viewedConnector === null ? status : { ...status, connectors: known };
  view.update(shown, document.body.classList.contains("stale"));
  const matching = known
    .filter((connector) => connector.name.toLowerCase().includes(search.value.toLowerCase()))
    .sort((left, right) => byName(left.name, right.name));
  const links = firstRows("connectors", matching, LISTED_CONNECTORS, connectorLink);
  const more = status.rest && !search.value ? [make("p", "quiet", "Search to find the other connectors.")] : [];
  show(find("connectors", HTMLElement), [...orNoMatch(links, search.value), ...more]);
  if (opening) document.querySelector("nav .chosen")?.scrollIntoView({ block: "nearest" });
}

/** @param {ConnectorStatus} connector */
function connectorLink(connector) {
  // A one-place buffer that is full is usually a token, not a backlog.
  const fullest = connector.buffers
    .filter((buffer) => buffer.capacity > 1)
    .reduce((most, buffer) => Math.max(most, buffer.fullness ?? 0), 0);
  const silent = connector.buffers.some((buffer) => buffer.fill === null) && connector.state === "running";
  const leaderless = connector.fragments.some((fragment) => !fragment.server);
  const lack = status && isCutOff(status) ? "out of reach" : "no leader";
  const state = leaderless ? lack : silent ? "no answer" : connector.state;
  const link = make(
    "a",
    connector.name === chosenConnector() ? "chosen" : "",
    make("span", "name", connector.name),
    state === "running" ? fullest > 0 && bar(fullest) : make("span", "tag warn", state),
  );
  link.href = addressOf(connector.name);
  return keyed(connector.name, link);
}

/** @param {{level: string, text: string}} verdict */
function showHealth(verdict) {
  const badge = find("health", HTMLElement);
  badge.className = verdict.level;
  if (badge.textContent !== verdict.text) {
    badge.textContent = verdict.text;
  }
}

async function refresh() {
  if (!signIn.open) {
    status = await call("status", {});
    outage.heard(status);
    document.body.classList.remove("stale");
    showHealth(health(status));
    render();
    await fetchFromLaterPages();
  }
}

async function fetchFromLaterPages() {
  const after = status?.rest?.after;
  const wanted = () => [search.value && `*${search.value}*`, chosenConnector()].filter(Boolean);
  const patterns = wanted();
  /** @type {Status[]} */
  const pages = after ? await Promise.all(patterns.map((match) => call("status", { match, after }))) : [];
  if (patterns.join() === wanted().join() && (pages.length > 0 || fetched.length > 0)) {
    fetched = [...new Map(pages.flatMap((page) => page.connectors).map((each) => [each.name, each])).values()];
    render();
  }
}

function choiceChanged() {
  render();
  fetchFromLaterPages().catch(failed);
}

/** @param {Error} error */
function failed(error) {
  document.body.classList.add("stale");
  if (error instanceof ApiError && (error.status === 401 || error.status === 403)) {
    showHealth({ level: "warn", text: "A token is needed" });
    find("token-problem", HTMLElement).textContent = hasToken() ? error.message : "";
    if (!signIn.open) signIn.showModal();
  } else {
    showHealth({ level: "bad", text: error.message });
  }
  render();
}

find("token-form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const field = find("token", HTMLInputElement);
  useToken(field.value);
  field.value = "";
  signIn.close();
  refresh().catch(failed);
});
search.addEventListener("input", choiceChanged);
addEventListener("hashchange", () => {
  if (viewedConnector !== chosenConnector()) {
    viewedConnector = chosenConnector();
    view?.close();
    view = undefined;
    shortenLists();
  }
  choiceChanged();
});
find("skip", HTMLButtonElement).addEventListener("click", () => find("view", HTMLElement).focus());
outage.watch(() => (outage.silent ? render() : refresh().catch(failed)));
poll(STATUS_INTERVAL_MS, new AbortController().signal, refresh, failed);
