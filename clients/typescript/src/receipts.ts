import { TidelockError } from "./errors.js";
import { type Opened, type Response, toNumber } from "./wire.js";

interface Waiter {
  readonly seq: number;
  resolve(saved: boolean): void;
  reject(error: TidelockError): void;
}

/** How far a session's operations are known to be saved, and who waits to hear that. */
export class Receipts {
  readonly #waiters: Waiter[] = [];
  #stream: Opened = {};
  #savedThrough = 0;

  /** Only the new stream's own receipts count, since they follow its repeats. */
  opened(opened: Opened): void {
    this.#stream = opened;
    this.#savedThrough = 0;
  }

  heard(response: Response): void {
    for (const answer of response.notCompleted) {
      if (answer.unknown != null) this.#savedThrough = Math.min(this.#savedThrough, toNumber(answer.seq) - 1);
    }
    this.#savedThrough = Math.max(this.#savedThrough, toNumber(response.savedThrough));
  }

  await(seq: number): Promise<boolean> {
    return new Promise((resolve, reject) => this.#waiters.push({ seq, resolve, reject }));
  }

  /** Ends the waits that are over. A put that was dropped or rejected may have given its seq back. */
  review(settledThrough: number, newestSeq: number): void {
    if (this.#waiters.length === 0) return;
    const saves = !!this.#stream.savesRequests;
    if (saves && this.#stream.savedThrough == null) {
      this.fail(new TidelockError("BAD_REQUEST", "the port's server gives no receipts: upgrade it to 0.6.0"));
    }
    const through = saves ? Math.max(this.#savedThrough, settledThrough) : newestSeq;
    for (const waiter of this.#waiters.splice(0)) {
      if (Math.min(waiter.seq, newestSeq) <= through) waiter.resolve(saves);
      else this.#waiters.push(waiter);
    }
  }

  fail(error: TidelockError): void {
    for (const waiter of this.#waiters.splice(0)) waiter.reject(error);
  }
}
