const RESETS_IN_A_ROW = 3;
const ROW_ENDS_MS = 60_000;
/** A process may have thousands of sessions with one trouble. */
const WARN_EVERY_MS = 10_000;

let processWarnedAtMs = Number.NEGATIVE_INFINITY;

/**
 * Why a link gets no answers, in words for an error.
 *
 * A search has many failures, and the latest is seldom the cause. Three outrank it: streams that keep being reset, a
 * server without room, and a leader that others name but that cannot be reached. A call without a timeout never fails,
 * so those are also emitted as warnings.
 */
export class Trouble {
  readonly #port: string;
  #latest = "no server has answered";
  #leader = "";
  #leaderCause = "";
  #full = "";
  #fullCause = "";
  #resetAddress = "";
  #resetCause = "";
  #resets = 0;
  #resetAtMs = 0;
  #warned = false;

  constructor(port: string) {
    this.#port = port;
  }

  /** While no stream is open. */
  words(): string {
    if (this.#full !== "" && (this.#leader === "" || this.#leader === this.#full)) {
      return `${this.#full} has no room for the session: ${this.#fullCause}`;
    }
    if (this.#leader === "" || this.#keepsBeingReset()) return this.wordsOr(this.#latest);
    return (
      `redirected to the port's leader at ${this.#leader}, which cannot be reached (${this.#leaderCause});` +
      " no other server has relayed the stream"
    );
  }

  wordsOr(otherwise: string): string {
    if (!this.#keepsBeingReset()) return otherwise;
    return (
      `the stream to ${this.#resetAddress} was reset ${this.#resets} times in a row (${this.#resetCause});` +
      " a proxy on the way may limit a request's size or duration"
    );
  }

  redirected(address: string, leader: string, fallbacks: readonly string[]): void {
    if (leader !== this.#leader) {
      this.#leader = leader;
      this.#leaderCause = "no answer";
    }
    if (leader === "" && fallbacks.length === 0) {
      this.#latest = `${address} cannot serve the port now; \`status\` may say why`;
    } else if (leader === "") {
      this.#latest = "the port's shard has no leader";
    }
  }

  rejected(address: string, cause: string, forRoom: boolean): void {
    this.#full = forRoom ? address : "";
    this.#fullCause = cause;
    this.#latest = `${address}: ${cause}`;
    if (address === this.#leader) this.#leader = "";
  }

  broke(address: string, cause: string): void {
    if (address === this.#full) this.#full = "";
    this.#latest = `${address}: ${cause}`;
    if (address === this.#leader) this.#leaderCause = cause;
  }

  /** An open stream has ended without a last word from its server. */
  reset(address: string, cause: string): void {
    this.#resets = address === this.#resetAddress && this.#isResetRecent() ? this.#resets + 1 : 1;
    this.#resetAddress = address;
    this.#resetCause = cause;
    this.#resetAtMs = performance.now();
    if (this.#keepsBeingReset()) this.#warn();
  }

  searchIsLong(): void {
    if (this.#leader !== "" || this.#full !== "") this.#warn();
  }

  searchEnded(): void {
    this.#full = "";
    this.#leader = "";
  }

  operationAnswered(): void {
    this.#resets = 0;
    this.#warned = false;
  }

  #keepsBeingReset(): boolean {
    return this.#resets >= RESETS_IN_A_ROW && this.#isResetRecent();
  }

  #isResetRecent(): boolean {
    return performance.now() - this.#resetAtMs < ROW_ENDS_MS;
  }

  #warn(): void {
    if (this.#warned || performance.now() - processWarnedAtMs < WARN_EVERY_MS) return;
    this.#warned = true;
    processWarnedAtMs = performance.now();
    process.emitWarning(`Still trying at ${this.#port}: ${this.words()}`, "TidelockWarning");
  }
}
