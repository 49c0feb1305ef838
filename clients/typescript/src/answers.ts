import { inDoubt, rulesOut, TidelockError } from "./errors.js";
import { type Completed, Payload, type Taken, type Unknown } from "./values.js";
import type { Call, Operation, Window, Word } from "./window.js";
import { type CompletedRun, type NotCompleted, toError, toNumber, toStepId } from "./wire.js";

const BEHIND = "no operation after seq";
const PAST_DONE = "past the client's done";

/** Whether an operation failed only because an earlier one was rejected. */
export function isBehindRejection(error: TidelockError): boolean {
  return error.message.startsWith(BEHIND);
}

/** Passes words on to the callers. */
export interface Listener {
  onUnknown(call: Call, unknown: Unknown): void;
  /** Completions come in order of seq. */
  onLastWord(seq: number, call: Call | undefined, word: Word): void;
}

/** Applies the cluster's answers to a window, and reports how each operation ends. */
export class Answers {
  /** Why the session can start nothing more, if a rejection has left a gap in its numbers. */
  gapError: TidelockError | undefined;
  /** How many operations the session's end has left in doubt. */
  doubts = 0;
  #gapSeq = 0;
  readonly #window: Window;
  readonly #puts: boolean;
  readonly #listener: Listener;
  readonly #mayReuseSeq: () => boolean;
  readonly #saysDone: boolean;
  /** Every operation below this is reported. */
  #reportFrom = 0;

  constructor(window: Window, puts: boolean, listener: Listener, mayReuseSeq: () => boolean, saysDone: boolean) {
    this.#window = window;
    this.#puts = puts;
    this.#listener = listener;
    this.#mayReuseSeq = mayReuseSeq;
    this.#saysDone = saysDone;
  }

  settledThrough(): number {
    return Math.max(this.#reportFrom, this.#window.first) - 1;
  }

  /** Returns the bytes that were taken. */
  completed(run: CompletedRun): number {
    const firstSeq = toNumber(run.firstSeq);
    const negotiated = run.negotiated ?? false;
    let bytes = 0;
    run.steps?.forEach((step, index) => {
      const seq = firstSeq + index;
      const operation = this.#waiting(seq);
      if (operation === undefined) return;
      const stepId = toStepId(step);
      const value = run.values?.[index];
      const word: Completed | Taken = value
        ? {
            outcome: "completed",
            seq,
            partition: this.#window.partition,
            stepId,
            negotiated,
            item: new Payload(value, run.opaque ?? false),
          }
        : { outcome: "completed", seq, partition: this.#window.partition, stepId, negotiated };
      bytes += value?.length ?? 0;
      this.#window.settle(operation, word);
    });
    this.#reportInOrder();
    return bytes;
  }

  /** Returns whether the operation has to be sent again. */
  notCompleted(answer: NotCompleted, nowMs: number): boolean {
    const seq = toNumber(answer.seq);
    const operation = this.#waiting(seq);
    if (operation === undefined) return false;
    if (typeof answer.refused === "string") {
      this.#end(operation, { outcome: "refused", seq, partition: this.#window.partition, reason: answer.refused });
      return false;
    }
    if (this.gapError && seq > this.#gapSeq) {
      this.#fail(operation, this.gapError);
      return false;
    }
    if (answer.rejected) {
      const error = toError(answer.rejected);
      const hopeless = seq === this.#window.first && !this.#saysDone && error.message.includes(PAST_DONE);
      if (error.code !== "TOO_MANY" || hopeless) {
        this.#reject(operation, error, nowMs);
        return false;
      }
    } else if (nowMs >= operation.deadlineMs) {
      this.#tellUnknown(operation, answer.unknown ?? "");
    }
    this.#window.sendAgain(operation);
    return true;
  }

  /** Tells callers who have waited long enough that the outcome is unknown. Returns whether a timeout is left. */
  expire(nowMs: number, reason: string): boolean {
    let timed = false;
    for (const operation of this.#window.operations.values()) {
      if (nowMs >= operation.giveUpAtMs) this.#tellUnknown(operation, reason);
      timed ||= !operation.reported && operation.giveUpAtMs !== Infinity;
    }
    return timed;
  }

  /** What was sent may have happened. An item behind a take in doubt stays kept, so that none comes out of order. */
  failAll(error: TidelockError): void {
    const doubt = inDoubt(error);
    for (const operation of this.#window.operations.values()) {
      if (operation.reported) continue;
      if (operation.word === undefined || !this.#puts) {
        const undone = operation.firstSentAtMs === undefined || rulesOut(error, operation.seq);
        operation.word = undone ? error : doubt;
        if (!undone) this.doubts++;
      }
      this.#report(operation, operation.word);
    }
  }

  /** Returns the error of every operation after `seq`. */
  noteGap(seq: number, cause: TidelockError): TidelockError {
    this.#gapSeq = seq;
    this.gapError = new TidelockError(cause.code, `${BEHIND} ${seq} happened, because of it: ${cause.message}`);
    return this.gapError;
  }

  #reject(operation: Operation, error: TidelockError, nowMs: number): void {
    if (error.code === "GONE" || error.code === "CONFLICT") {
      this.#end(operation, error);
      return;
    }
    this.#fail(operation, error);
    const mayBeRepeated = operation.call?.toldUnknown;
    if (operation.seq === this.#window.next - 1 && !mayBeRepeated && this.#mayReuseSeq()) {
      this.#window.retractNewest();
      return;
    }
    // The seq is still free, and the cluster would hold every later operation until someone used it. So each that was
    // sent goes again as cancelled, and fails when the cluster says that it has let go of it.
    const gapError = this.noteGap(operation.seq, error);
    for (const later of this.#window.operations.values()) {
      if (later.seq < operation.seq || later.word !== undefined) continue;
      if (later.firstSentAtMs === undefined) {
        this.#fail(later, gapError);
      } else {
        later.cancel(nowMs);
        this.#window.sendAgain(later);
      }
    }
  }

  /** Its seq stays unused, so done must not pass it. */
  #fail(operation: Operation, error: TidelockError): void {
    this.#window.settle(operation, error);
    this.#report(operation, error);
  }

  #end(operation: Operation, word: Word): void {
    this.#window.settle(operation, word);
    this.#window.release(operation.seq);
    this.#report(operation, word);
    this.#reportInOrder();
  }

  #reportInOrder(): void {
    const window = this.#window;
    for (this.#reportFrom = Math.max(this.#reportFrom, window.first); this.#reportFrom < window.next; ) {
      const operation = window.operations.get(this.#reportFrom);
      if (operation !== undefined && !operation.reported) {
        if (operation.word === undefined) return;
        this.#report(operation, operation.word);
        if (this.#puts) window.release(operation.seq);
      }
      this.#reportFrom++;
    }
  }

  #report(operation: Operation, word: Word): void {
    operation.reported = true;
    this.#listener.onLastWord(operation.seq, operation.call, word);
  }

  #tellUnknown(operation: Operation, reason: string): void {
    if (operation.call === undefined || operation.reported || operation.giveUpAtMs === Infinity) return;
    operation.giveUpAtMs = Infinity;
    this.#listener.onUnknown(operation.call, {
      outcome: "unknown",
      seq: operation.seq,
      partition: this.#window.partition,
      reason,
    });
  }

  #waiting(seq: number): Operation | undefined {
    const operation = this.#window.operations.get(seq);
    return operation?.word === undefined ? operation : undefined;
  }
}
