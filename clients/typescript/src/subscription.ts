import { setTimeout as sleep } from "node:timers/promises";
import { disownsItems, TidelockError } from "./errors.js";
import type { Partitions } from "./partitions.js";
import type { Session } from "./session.js";
import type { Taken } from "./values.js";
import { GRACE_MS } from "./window.js";

const MIN_STOCK = 64;
const TURN_ITEMS = 64;
const TOO_SOON_MS = 400;
const TOO_LATE_MS = 5_000;

/** A subscriber's filter has failed on an item. */
class PassedItemError extends TidelockError {}

/** Iterates a reader. Its partitions take turns, of a few items each. */
export class Subscription implements AsyncIterator<Taken, undefined> {
  readonly #partitions: Partitions;
  readonly #stocks: Stock[];
  #turn = 0;
  #turnLeft = TURN_ITEMS;
  /** Set once a partition has failed. It resolves when the others' takes are over. */
  #windingUp: Promise<unknown> | undefined;

  constructor(partitions: Partitions) {
    this.#partitions = partitions;
    this.#stocks = partitions.sessions.map((session) => new Stock(session));
  }

  async next(): Promise<IteratorResult<Taken, undefined>> {
    try {
      for (; ; await this.#partitions.changed()) {
        for (let passed = 0; passed <= this.#stocks.length; passed++) {
          const stock = this.#stocks[this.#turn] as Stock;
          if (this.#windingUp || stock.hasFailed()) return await this.#windUp();
          const result = this.#turnLeft-- > 0 ? stock.poll() : undefined;
          if (result) return result;
          this.#turn = (this.#turn + 1) % this.#stocks.length;
          this.#turnLeft = TURN_ITEMS;
        }
      }
    } catch (error) {
      // It may end the process, and the name's next run must not meet the same refusal.
      if (error instanceof PassedItemError) await this.#saveDone();
      throw error;
    }
  }

  async #saveDone(): Promise<void> {
    const saving = this.#partitions.sessions.map((session) => session.saveDone());
    await Promise.race([Promise.allSettled(saving), sleep(GRACE_MS, 0, { ref: false })]);
  }

  /** A partition's error comes after the items of all, and after those that are on their way. */
  async #windUp(): Promise<IteratorResult<Taken, undefined>> {
    this.#windingUp ??= this.#cancel();
    await this.#windingUp;
    const { sessions } = this.#partitions;
    const giver = this.#stocks.find((stock) => stock.session.hasItemsToGive());
    if (giver) return giver.give() as IteratorResult<Taken, undefined>;
    throw sessions.map((session) => session.whyNotOpen()).find(Boolean);
  }

  async #cancel(): Promise<void> {
    const open = this.#partitions.sessions.filter((session) => session.isOpen);
    const settling = open.map(async (session) => {
      session.cancel();
      while (session.isOpen && session.window.unsettled > 0) await session.changed();
    });
    await Promise.race([Promise.all(settling), sleep(GRACE_MS, 0, { ref: false })]);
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
  #stock = MIN_STOCK;
  #toppedUpAtMs = performance.now() - TOO_SOON_MS;

  constructor(readonly session: Session) {}

  /** Whether an error has ended it that leaves the reader its items. */
  hasFailed(): boolean {
    const error = this.session.isClosing ? undefined : this.session.whyNotOpen();
    return error !== undefined && !disownsItems(error);
  }

  poll(): IteratorResult<Taken, undefined> | undefined {
    const { session } = this;
    if (session.isClosing) return { done: true, value: undefined };
    session.requireOpen();
    const { refusal } = session.takers;
    if (!refusal) this.#refill();
    const result = this.give();
    if (!result && refusal) {
      session.takers.refusal = undefined;
      throw new TidelockError("TOO_MANY", `a take was refused: ${refusal}`);
    }
    return result;
  }

  give(): IteratorResult<Taken, undefined> | undefined {
    const word = this.session.takers.claim();
    if (word instanceof TidelockError) throw word;
    if (word?.outcome === "refused") throw new PassedItemError("BAD_REQUEST", word.reason);
    return word && { done: false, value: word };
  }

  #refill(): void {
    const { session } = this;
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
