import type { Listener } from "./answers.js";
import { TidelockError } from "./errors.js";
import { Queue } from "./queue.js";
import type { Refused, Taken, Unknown } from "./values.js";
import { CANCELLED, type Call, GRACE_MS, Operation, type Window, type Word } from "./window.js";

/**
 * Matches a reader's callers with its takes.
 *
 * An item goes to the caller that has waited longest, whoever started its take. So a take outlives a caller that stops
 * waiting, and the next caller starts none. Any other word goes only to the caller that started the take.
 */
export class Takers implements Listener {
  /** A take below this is an earlier session's, whose refusal says nothing to this one's callers. */
  ownFrom = 0;
  /** Why a take ahead was refused, other than for a cancel, unless an item has come since. */
  refusal: string | undefined;
  /** Whether such a refusal has come. Thousands may follow, so the rest is asked for in bulk. */
  skipping = false;
  /** Hears the last word of each take, before any caller. */
  onWord: ((seq: number, word: Word) => void) | undefined;
  readonly #window: Window;
  /** What came while nobody waited, in order of seq. A refusal there takes the place of an item. */
  readonly #unclaimed = new Queue<Taken | Refused | TidelockError>();
  readonly #waiting = new Set<Call>();
  /** Those of the waiting that have no take of their own. */
  readonly #relying = new Set<Call>();
  /** How many takes have had no last word. */
  #takes = 0;

  constructor(window: Window) {
    this.#window = window;
  }

  /** How many callers can be served without a new take, less those that wait for room. */
  spare(): number {
    return this.#unclaimed.length + this.#takes - this.#waiting.size;
  }

  claim(): Taken | Refused | TidelockError | undefined {
    return this.#unclaimed.shift();
  }

  /** Whether the next word is an item, or takes the place of one. */
  holdsItems(): boolean {
    const oldest = this.#unclaimed.peek();
    return oldest !== undefined && !(oldest instanceof TidelockError);
  }

  isUnclaimed(seq: number): boolean {
    const oldest = this.#unclaimed.peek();
    return oldest !== undefined && !(oldest instanceof TidelockError) && seq >= oldest.seq;
  }

  add(call: Call): void {
    const word = this.claim();
    if (word === undefined) {
      this.#waiting.add(call);
      this.#relying.add(call);
      this.startTakes();
    } else {
      call.caller(word);
    }
  }

  /** The window must have room. The deadline is for a take without a caller. */
  start(call: Call | undefined, deadlineMs = Infinity): void {
    this.#takes++;
    const take = new Operation(undefined, call);
    if (!call) take.deadlineMs = deadlineMs;
    this.#window.add(take);
  }

  /** Call whenever a take has ended, or the window may have gained room. */
  startTakes(): void {
    for (const call of this.#relying) {
      if (this.spare() >= 0) return;
      if (call.cancelled) {
        this.#tell(call, CANCELLED);
      } else if (this.#window.room() > 0) {
        this.#relying.delete(call);
        this.start(call);
        while (this.skipping && this.#window.next < this.ownFrom && this.#window.room() > 0) this.start(undefined);
      } else {
        return;
      }
    }
  }

  cancel(): void {
    for (const call of this.#waiting) call.cancelled = true;
    for (const call of this.#relying) this.#tell(call, CANCELLED);
  }

  /** Ends the waits that no take of their own will end. Returns whether a timeout is left. */
  expire(nowMs: number, noRoom: () => Word): boolean {
    let timed = false;
    const first = this.#relying.size > 0 ? this.#window.firstUnreported() : undefined;
    // A kept outcome is on its way, and is awaited like a verdict.
    const graceMs = first !== undefined && first.seq < this.ownFrom ? GRACE_MS : 0;
    for (const call of this.#relying) {
      if (nowMs < call.deadlineMs + graceMs) {
        timed ||= call.deadlineMs !== Infinity;
      } else {
        const take = this.spare() < 0 ? undefined : first;
        const reason = "an earlier take is still waiting";
        this.#tell(
          call,
          take === undefined
            ? noRoom()
            : { outcome: "unknown", seq: take.seq, partition: this.#window.partition, reason },
        );
      }
    }
    return timed;
  }

  /** Call after every take has had its last word. */
  failAll(error: TidelockError): void {
    for (const call of this.#waiting) this.#tell(call, error);
  }

  onUnknown(starter: Call, unknown: Unknown): void {
    if (this.#waiting.has(starter)) this.#tell(starter, unknown);
  }

  onLastWord(seq: number, starter: Call | undefined, word: Word): void {
    this.#takes--;
    this.onWord?.(seq, word);
    const failed = word instanceof TidelockError;
    // Such a refusal takes the place of a log's item, so some caller must hear of it.
    const passedAnItem =
      !failed && word.outcome === "refused" && word.reason.startsWith("the filter failed at offset ");
    if (failed ? starter === undefined : word.outcome === "completed") {
      this.refusal = undefined;
      this.#handOver(word as Taken | TidelockError);
    } else if (passedAnItem && !(starter && this.#waiting.has(starter))) {
      this.#handOver(word);
    } else if (!failed && !passedAnItem && seq < this.ownFrom) {
      this.skipping = true;
    } else if (!failed && word.outcome === "refused" && starter === undefined) {
      if (word.reason !== "timeout" && word.reason !== CANCELLED.reason) this.refusal = word.reason;
    } else if (starter !== undefined && this.#waiting.has(starter)) {
      this.#tell(starter, word);
    }
    if (starter !== undefined && this.#waiting.has(starter)) this.#relying.add(starter);
  }

  #handOver(word: Taken | Refused | TidelockError): void {
    const [longest] = this.#waiting;
    if (longest === undefined) {
      this.#unclaimed.push(word);
    } else {
      this.#tell(longest, word);
    }
  }

  #tell(call: Call, word: Word): void {
    this.#waiting.delete(call);
    this.#relying.delete(call);
    call.caller(word);
  }
}
