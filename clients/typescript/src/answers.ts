import { TidelockError } from "./errors.js";
import { MAX_WINDOW } from "./options.js";
import { type Completed, Payload, type Taken } from "./values.js";
import { Operation, type Window, type Word } from "./window.js";
import { type CompletedRun, type NotCompleted, toError, toNumber, toStepId } from "./wire.js";

/** Applies the cluster's answers to a window, and tells the callers. */
export class Answers {
  /** Operations whose callers were told "unknown". */
  readonly unheard = new Map<number, Operation>();
  readonly #window: Window;
  readonly #puts: boolean;
  /** Every operation below this is reported. */
  #reportFrom = 0;

  constructor(window: Window, puts: boolean) {
    this.#window = window;
    this.#puts = puts;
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
        ? { outcome: "completed", seq, stepId, negotiated, item: new Payload(value, run.opaque ?? false) }
        : { outcome: "completed", seq, stepId, negotiated };
      bytes += value?.length ?? 0;
      this.#window.settle(operation, word);
    });
    this.#reportInOrder();
    return bytes;
  }

  /** Returns whether the operation has to be sent again, and throws if the session cannot go on. */
  notCompleted(answer: NotCompleted, nowMs: number): boolean {
    const seq = toNumber(answer.seq);
    const operation = this.#waiting(seq);
    if (operation === undefined) return false;
    if (typeof answer.refused === "string") {
      if (operation.inherited && operation.caller !== undefined && !this.#puts) {
        // The timeout that ran out was an earlier caller's.
        this.#window.add(new Operation(undefined, operation.caller, operation.giveUpAtMs));
        operation.caller = undefined;
      }
      this.#end(operation, { outcome: "refused", seq, reason: answer.refused });
      return false;
    }
    if (answer.rejected) {
      const error = toError(answer.rejected);
      if (error.code !== "TOO_MANY") {
        this.#reject(operation, error);
        return false;
      }
    } else if (nowMs >= operation.deadlineMs && !operation.inherited) {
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
      timed ||= operation.caller !== undefined && operation.giveUpAtMs !== Infinity;
    }
    return timed;
  }

  failAll(error: TidelockError): void {
    for (const operation of this.#window.operations.values()) {
      operation.word ??= error;
      this.#report(operation, operation.word);
    }
  }

  #reject(operation: Operation, error: TidelockError): void {
    if (error.code === "GONE" || error.code === "CONFLICT") {
      this.#end(operation, error);
      return;
    }
    // The seq is still free, and the cluster holds every later operation until it is used.
    this.#window.settle(operation, error);
    this.#report(operation, error);
    if (operation.seq !== this.#window.next - 1) {
      const message = `no operation after seq ${operation.seq} happened, because of it: ${error.message}`;
      throw new TidelockError(error.code, message);
    }
    this.#window.retractNewest();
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
      if (operation !== undefined) {
        if (operation.word === undefined) return;
        this.#report(operation, operation.word);
        if (this.#puts) window.release(operation.seq);
      }
      this.#reportFrom++;
    }
  }

  #report(operation: Operation, word: Word): void {
    operation.reported = true;
    operation.caller?.(word);
    operation.caller = undefined;
  }

  #tellUnknown(operation: Operation, reason: string): void {
    if (operation.caller === undefined) return;
    operation.caller({ outcome: "unknown", seq: operation.seq, reason });
    operation.caller = undefined;
    this.unheard.set(operation.seq, operation);
    for (const oldest of this.unheard.keys()) {
      if (this.unheard.size <= 2 * MAX_WINDOW) break;
      this.unheard.delete(oldest);
    }
  }

  #waiting(seq: number): Operation | undefined {
    const operation = this.#window.operations.get(seq);
    return operation?.word === undefined ? operation : undefined;
  }
}
