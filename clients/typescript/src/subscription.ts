import { TidelockError } from "./errors.js";
import type { Partitions } from "./partitions.js";
import type { Session } from "./session.js";
import type { Taken } from "./values.js";

const MIN_STOCK = 64;
const TURN_ITEMS = 64;
const TOO_SOON_MS = 400;
const TOO_LATE_MS = 5_000;

/** Iterates a reader. Its partitions take turns, of a few items each. */
export class Subscription implements AsyncIterator<Taken, undefined> {
  readonly #partitions: Partitions;
  readonly #stocks: Stock[];
  #turn = 0;
  #turnLeft = TURN_ITEMS;

  constructor(partitions: Partitions) {
    this.#partitions = partitions;
    this.#stocks = partitions.sessions.map((session) => new Stock(session));
  }

  async next(): Promise<IteratorResult<Taken, undefined>> {
    for (; ; await this.#partitions.changed()) {
      for (let passed = 0; passed <= this.#stocks.length; passed++) {
        const result = this.#turnLeft-- > 0 ? this.#stocks[this.#turn]?.poll() : undefined;
        if (result) return result;
        this.#turn = (this.#turn + 1) % this.#stocks.length;
        this.#turnLeft = TURN_ITEMS;
      }
    }
  }
}

/**
 * Keeps a partition's takes topped up while its reader is iterated.
 *
 * A port without a buffer fires only while takes are waiting, so the stock of takes doubles until half of it lasts
 * 400 ms, and shrinks when it lasts far longer. Items that are not yet handed over count as stock, so a
 * slow caller slows the takes.
 */
class Stock {
  readonly #session: Session;
  #stock = MIN_STOCK;
  #toppedUpAtMs = performance.now() - TOO_SOON_MS;

  constructor(session: Session) {
    this.#session = session;
  }

  poll(): IteratorResult<Taken, undefined> | undefined {
    const session = this.#session;
    if (session.isClosing) return { done: true, value: undefined };
    session.requireOpen();
    const { refusal } = session.takers;
    if (!refusal) this.#refill();
    const word = session.takers.claim();
    if (word instanceof TidelockError) throw word;
    if (word?.outcome === "refused") throw new TidelockError("BAD_REQUEST", word.reason);
    if (word !== undefined) return { done: false, value: word };
    if (refusal) {
      session.takers.refusal = undefined;
      throw new TidelockError("TOO_MANY", `a take was refused: ${refusal}`);
    }
    return undefined;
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
