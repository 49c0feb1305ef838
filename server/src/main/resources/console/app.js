import { ApiError, call, hasToken, poll, useToken } from "./api.js";
import { clusterView, health } from "./cluster-view.js";
import { ConnectorView } from "./connector-view.js";
import { bar, byName, find, firstRows, keyed, make, show } from "./dom.js";

const STATUS_INTERVAL_MS = 2000;
const LISTED_CONNECTORS = 500;

const search = find("search", HTMLInputElement);
const signIn = find("sign-in", HTMLDialogElement);

/** @type {Status | undefined} */
let status;
/** @type {View | undefined} */
let view;

function chosenConnector() {
  return new URLSearchParams(location.hash.slice(1)).get("connector");
}

function render() {
  if (!status) {
    return;
  }
  const opening = !view;
  if (!view) {
    const name = chosenConnector();
    view = name === null ? clusterView() : new ConnectorView(name, status);
    document.title = name === null ? "Tidelock" : `${name} · Tidelock`;
    find("view", HTMLElement).replaceChildren(view.element);
  }
  view.update(status);
  const matching = status.connectors
    .filter((connector) => connector.name.toLowerCase().includes(search.value.toLowerCase()))
    .sort((left, right) => byName(left.name, right.name));
  show(find("connectors", HTMLElement), firstRows(matching, LISTED_CONNECTORS, connectorLink));
  if (opening) document.querySelector("nav .chosen")?.scrollIntoView({ block: "nearest" });
}

/** @param {ConnectorStatus} connector */
function connectorLink(connector) {
  // A one-place buffer that is full is usually a token, not a backlog.
  const fullest = connector.buffers
    .filter((buffer) => buffer.capacity > 1)
    .reduce((most, buffer) => Math.max(most, (buffer.fill ?? 0) / buffer.capacity), 0);
  const state = connector.fragments.some((fragment) => !fragment.server) ? "no leader" : connector.state;
  const link = make(
    "a",
    connector.name === chosenConnector() ? "chosen" : "",
    make("span", "name", connector.name),
    state === "running" ? fullest > 0 && bar(fullest) : make("span", "tag warn", state),
  );
  link.href = `#${new URLSearchParams({ connector: connector.name })}`;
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
    document.body.classList.remove("stale");
    showHealth(health(status));
    render();
  }
}

/** @param {Error} error */
function failed(error) {
  document.body.classList.add("stale");
  if (error instanceof ApiError && (error.status === 401 || error.status === 403)) {
    showHealth({ level: "warn", text: "A token is needed" });
    find("token-problem", HTMLElement).textContent = hasToken() ? error.message : "";
    signIn.showModal();
  } else {
    showHealth({ level: "bad", text: error.message });
  }
}

find("token-form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const field = find("token", HTMLInputElement);
  useToken(field.value);
  field.value = "";
  signIn.close();
  refresh().catch(failed);
});
search.addEventListener("input", render);
addEventListener("hashchange", () => {
  view?.close();
  view = undefined;
  render();
});
poll(STATUS_INTERVAL_MS, new AbortController().signal, refresh, failed);
