const TOKEN_KEY = "tidelock-token";
const CALL_TIMEOUT_MS = 30_000;
const ALIVE_TIMEOUT_MS = 2000;
const RUNS_JUDGED = 5;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function useToken(token) {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(token.trim()));
}

/**
 * @template {keyof Operations} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Operations[Method]>}
 */
export async function call(method, request) {
  const response = await post(method, request, AbortSignal.timeout(CALL_TIMEOUT_MS));
  return response.json();
}

/** Whether the server that the page came from answers promptly. This asks no other server, and needs no token. */
export function isAlive() {
  return fetch("healthz", { cache: "no-store", signal: AbortSignal.timeout(ALIVE_TIMEOUT_MS) })
    .then(async (response) => (await response.json()).healthy === true)
    .catch(() => false);
}

/**
 * Follows a connector's steps until the signal aborts or the server goes.
 * @param {string} connector
 * @param {AbortSignal} signal
 * @param {(lines: string[]) => void} onLines each is a {@link Step} in JSON; it gets none when the trace starts
 */
export async function trace(connector, signal, onLines) {
  const response = await post("trace", { connector }, signal);
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partial = "";
  onLines([]);
  for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) {
    const lines = (partial + chunk.value).split("\n");
    partial = lines.pop() ?? "";
    onLines(lines);
  }
}

/**
 * Repeats a task while the tab is visible. One that is always slow is run less often, so that watching costs the cluster
 * little. A few slow runs mean trouble, and then the page must keep up.
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 * @param {() => Promise<void>} task
 * @param {(error: Error) => void} onError
 * @param {number} longestPauseMs
 */
export async function poll(intervalMs, signal, task, onError, longestPauseMs = 5 * intervalMs) {
  let tookMs = [0];
  while (!signal.aborted) {
    const started = performance.now();
    if (!document.hidden) {
      await task().catch(onError);
    }
    tookMs = [...tookMs, performance.now() - started].slice(-RUNS_JUDGED);
    const pauseMs = Math.min(longestPauseMs, Math.max(intervalMs, 4 * Math.min(...tookMs)));
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

/**
 * @param {string} method
 * @param {object} request
 * @param {AbortSignal} signal
 */
async function post(method, request, signal) {
  const headers = new Headers({ "Content-Type": "application/json" });
  if (hasToken() && isSecureContext) {
    headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`);
  }
  const response = await fetch(`v1/${method}`, {
    method: "POST",
    headers,
    body: JSON.stringify(request),
    redirect: "error",
    signal,
  }).catch(() => {
    throw new ApiError(0, "This server does not answer");
  });
  // Browsers count a page as secure if it came over TLS or from loopback.
  if (response.status === 401 && !isSecureContext) {
    throw new ApiError(0, "A token would travel in clear text: open the console over https");
  }
  if (!response.ok) {
    throw new ApiError(response.status, (await response.json()).error);
  }
  return response;
}
