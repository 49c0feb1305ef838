// A browser has six connections to a server for all its pages together, and a trace keeps one.

const LOCKS = ["trace 1", "trace 2"];
/** Longer than a page rests between two turns. */
const ALONE_AFTER_MS = 5000;

const pages = new BroadcastChannel("trace");
let heardAtMs = -Infinity;
pages.addEventListener("message", () => {
  heardAtMs = performance.now();
});

/** Without locks, pages say that they trace, and each rests in between while it hears another. */
async function othersTrace() {
  pages.postMessage(null);
  return performance.now() - heardAtMs < ALONE_AFTER_MS;
}

/**
 * Runs a task that keeps a connection, in turns with the server's other pages.
 * @param {AbortSignal} signal
 * @param {(othersWait: () => Promise<boolean>) => Promise<void>} task should end soon once others wait
 */
export async function inTurn(signal, task) {
  // Only a page that came over TLS or from loopback has locks.
  if (!navigator.locks) {
    return task(othersTrace);
  }
  const { held = [], pending = [] } = await navigator.locks.query();
  /** @param {string} name */
  const users = (name) => [...held, ...pending].filter((lock) => lock.name === name).length;
  const [name] = LOCKS.toSorted((left, right) => users(left) - users(right));
  const othersWait = async () => (await navigator.locks.query()).pending?.some((lock) => lock.name === name) ?? false;
  await navigator.locks.request(name, { signal }, () => task(othersWait));
}
