import { TidelockError } from "./errors.js";
import type { Session } from "./session.js";
import type { Taken } from "./values.js";

const MIN_STOCK = 64;
const TOO_SOON_MS = 400;
const TOO_LATE_MS = 5_000;

/**
 * Keeps a reader's takes topped up while it is iterated.
 *
 * A port without a buffer fires only while takes are waiting, so the stock of takes doubles until half of it lasts
 * 400 ms, and shrinks when it lasts far longer. Items that are not yet handed over count as stock, so a
 * slow caller slows the takes.
 */
export class Subscription implements AsyncIterator<Taken, undefined> {
  readonly #session: Session;
  #stock = MIN_STOCK;
  #toppedUpAtMs = performance.now() - TOO_SOON_MS;

  constructor(session: Session) {
    this.#session = session;
  }

  async next(): Promise<IteratorResult<Taken, undefined>> {
    const session = this.#session;
    while (!session.isClosing) {
      session.requireOpen();
      const { refusal } = session.takers;
      if (!refusal) this.#refill();
      const word = session.takers.claim();
      if (word instanceof TidelockError) throw word;
      if (word !== undefined) return { done: false, value: word };
      if (refusal) {
        session.takers.refusal = undefined;
        throw new TidelockError("TOO_MANY", `a take was refused: ${refusal}`);
      }
      await session.changed();
    }
    return { done: true, value: undefined };
  }

  #refill(): void {
    const session = this.#session;
    const outstanding = session.takers.spare();
    if (outstanding > this.#stock / 2 || session.window.room() === 0) return;
    const nowMs = performance.now();
    if (nowMs - this.#toppedUpAtMs < TOO_SOON_MS) {
      this.#stock = Math.min(session.window.limit, this.#stock * 2);
    } else if (nowMs - this.#toppedUpAtMs > TOO_LATE_MS) {
      this.#stock = Math.max(MIN_STOCK, this.#stock / 2);
    }
    this.#toppedUpAtMs = nowMs;
    session.takeAhead(Math.min(session.window.room(), this.#stock - outstanding));
  }
}
