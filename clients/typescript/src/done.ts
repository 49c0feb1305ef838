import type { TidelockError } from "./errors.js";
import type { Request } from "./wire.js";

/** Beyond these, done goes at once, to keep well within what the cluster keeps for a client. */
const URGENT_OPERATIONS = 8_192;
const URGENT_BYTES = 4 << 20;

interface Waiter {
  readonly seq: number;
  resolve(): void;
  reject(error: TidelockError): void;
}

/** How far a session's `done` has been sent and saved. */
export class Done {
  bytesTaken = 0;
  /** The highest seq whose outcome nobody needs any more, or 0. */
  readonly #released: () => number;
  #waiters: Waiter[] = [];
  #sent = 0;
  #saved = 0;

  constructor(released: () => number) {
    this.#released = released;
  }

  isUnsent(): boolean {
    return this.#released() > this.#sent;
  }

  isUrgent(): boolean {
    return this.isUnsent() && (this.bytesTaken >= URGENT_BYTES || this.#released() - this.#sent >= URGENT_OPERATIONS);
  }

  isSaved(): boolean {
    return this.#released() <= this.#saved;
  }

  isAwaited(): boolean {
    return this.#waiters.length > 0;
  }

  sendAgain(): void {
    this.#sent = 0;
  }

  addTo(request: Request, confirm: boolean): void {
    if (!this.isUnsent()) return;
    request.done = this.#sent = this.#released();
    // A ping makes the cluster say when it has saved it.
    request.ping = confirm || this.isAwaited();
    this.bytesTaken = 0;
  }

  async whenSaved(): Promise<void> {
    if (this.isSaved()) return;
    this.sendAgain();
    await new Promise<void>((resolve, reject) => this.#waiters.push({ seq: this.#released(), resolve, reject }));
  }

  saved(seq: number): void {
    if (seq <= this.#saved) return;
    this.#saved = seq;
    for (const waiter of this.#waiters) {
      if (waiter.seq <= seq) waiter.resolve();
    }
    this.#waiters = this.#waiters.filter((waiter) => waiter.seq > seq);
  }

  fail(error: TidelockError): void {
    for (const waiter of this.#waiters) waiter.reject(error);
  }
}
