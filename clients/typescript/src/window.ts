import type { TidelockError } from "./errors.js";
import { MAX_WINDOW } from "./options.js";
import type { Outcome, Payload, Refused } from "./values.js";
import type { Request } from "./wire.js";

/** How long after its timeout an operation waits for the cluster's own verdict. */
export const GRACE_MS = 1_000;
/** How far the cluster lets a seq run ahead of done. */
export const KEPT_OUTCOMES = 2 * MAX_WINDOW;

/** With one more value of the largest size, a message stays under gRPC's usual limit of 4 MiB. */
const MESSAGE_BYTES = 1 << 20;
export const MAX_PUT_BYTES = 32 << 20;
/** Timeouts that differ by less travel as one. */
const TIMEOUT_SLACK_MS = 10;
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export type Word = Outcome | TidelockError;

/** Hears an operation's outcome. It runs amid the session's work, so it only settles a promise. */
export type Caller = (word: Word) => void;

/** The outcome of a call that was cancelled before it had a number. */
export const CANCELLED: Refused = { outcome: "refused", seq: 0, partition: 0, reason: "cancelled" };

/** One caller's wait for one put or take. */
export class Call {
  cancelled = false;
  toldUnknown = false;
  /** Hears a put's number before it is sent. */
  onNumbered: ((seq: number) => void) | undefined;

  constructor(
    readonly caller: Caller,
    readonly deadlineMs: number,
  ) {}
}

/**
 * An operation is unsent, then sent, then settled, then reported to its caller, and at last released: a put as soon as
 * it is reported, and a take once its item is acknowledged.
 */
export class Operation {
  seq = 0;
  unsent = true;
  firstSentAtMs: number | undefined;
  /** How it settled. */
  word: Word | undefined;
  reported = false;
  cancelled = false;
  deadlineMs: number;
  /** When the caller is told that the outcome is unknown: only once, and never if it gave no timeout. */
  giveUpAtMs: number;

  constructor(
    public value: Payload | undefined,
    readonly call: Call | undefined,
  ) {
    this.deadlineMs = call?.deadlineMs ?? Infinity;
    this.giveUpAtMs = this.deadlineMs + GRACE_MS;
  }

  /** From now on it is sent only to be refused, and has no time left. */
  cancel(nowMs: number): void {
    this.cancelled = true;
    this.deadlineMs = Math.min(this.deadlineMs, nowMs);
    if (this.giveUpAtMs !== Infinity) this.giveUpAtMs = Math.min(this.giveUpAtMs, nowMs + GRACE_MS);
  }
}

/** A session's operations, from the lowest that `done` may not pass to the newest. */
export class Window {
  /** Those that are not released, in the order of seq. */
  readonly operations = new Map<number, Operation>();
  first = 1;
  next = 1;
  unsent = 0;
  unsettled = 0;
  /** No operation below this is unsent. */
  #sendFrom = 1;
  #putBytes = 0;

  /** It has no room until it has a limit. */
  limit = 0;

  constructor(readonly partition: number) {}

  startAt(seq: number, limit: number): void {
    this.limit = limit;
    this.first = this.next = this.#sendFrom = seq;
  }

  /** Released operations behind an unreleased one count only towards the cluster's limit. */
  room(): number {
    if (this.#putBytes >= MAX_PUT_BYTES) return 0;
    return Math.max(0, Math.min(this.limit - this.operations.size, KEPT_OUTCOMES - (this.next - this.first)));
  }

  hasUncancelled(): boolean {
    return [...this.operations.values()].some((each) => each.word === undefined && !each.cancelled);
  }

  firstUnreported(): Operation | undefined {
    for (const operation of this.operations.values()) {
      if (!operation.reported) return operation;
    }
    return undefined;
  }

  add(operation: Operation): void {
    operation.seq = this.next++;
    this.operations.set(operation.seq, operation);
    this.unsent++;
    this.unsettled++;
    this.#putBytes += operation.value?.bytes.length ?? 0;
  }

  settle(operation: Operation, word: Word): void {
    if (operation.unsent) this.unsent--;
    this.unsettled--;
    this.#putBytes -= operation.value?.bytes.length ?? 0;
    operation.unsent = false;
    operation.word = word;
    operation.value = undefined;
  }

  release(seq: number): void {
    this.operations.delete(seq);
    while (this.first < this.next && !this.operations.has(this.first)) this.first++;
  }

  /** Frees the newest seq, which the cluster did not use up. */
  retractNewest(): void {
    this.operations.delete(--this.next);
    this.#sendFrom = Math.min(this.#sendFrom, this.next);
  }

  sendAgain(operation: Operation): void {
    if (operation.word === undefined && !operation.unsent) {
      operation.unsent = true;
      this.unsent++;
      this.#sendFrom = Math.min(this.#sendFrom, operation.seq);
    }
  }

  /** Moves unsent operations into the request, as many as fit one message. */
  fill(request: Request, nowMs: number): void {
    let freeBytes = MESSAGE_BYTES;
    this.#sendFrom = Math.max(this.#sendFrom, this.first);
    while (this.#sendFrom < this.next && freeBytes > 0) {
      const head = this.operations.get(this.#sendFrom);
      if (head?.unsent) {
        freeBytes -= this.#addRun(request, head, freeBytes, nowMs);
      } else {
        this.#sendFrom++;
      }
    }
  }

  /** Returns the bytes that it added. */
  #addRun(request: Request, head: Operation, freeBytes: number, nowMs: number): number {
    const values: Uint8Array[] = [];
    let deadlineMs = head.deadlineMs;
    let bytes = 0;
    for (; bytes < freeBytes; this.#sendFrom++) {
      const operation = this.operations.get(this.#sendFrom);
      if (!operation?.unsent || !travelsWith(operation, head)) break;
      if (operation.value !== undefined) {
        values.push(operation.value.bytes);
        bytes += operation.value.bytes.length;
      }
      deadlineMs = Math.max(deadlineMs, operation.deadlineMs);
      operation.unsent = false;
      operation.firstSentAtMs ??= nowMs;
    }
    const count = this.#sendFrom - head.seq;
    this.unsent -= count;
    // The cluster times each arrival afresh, so a repeat carries only what is left.
    const leftMs = Math.max(0, Math.ceil(deadlineMs - nowMs));
    const run = {
      firstSeq: head.seq,
      cancelled: head.cancelled,
      timeoutMs: leftMs === Infinity ? null : Math.min(MAX_TIMEOUT_MS, leftMs),
      waitedMs: Math.min(MAX_TIMEOUT_MS, Math.floor(nowMs - (head.firstSentAtMs ?? nowMs))),
    };
    if (head.value === undefined) {
      request.takes ??= [];
      request.takes.push({ ...run, count });
    } else {
      request.puts ??= [];
      request.puts.push({ ...run, values, opaque: head.value.opaque });
    }
    return bytes;
  }
}

function travelsWith(operation: Operation, head: Operation): boolean {
  return (
    operation.cancelled === head.cancelled &&
    operation.value?.opaque === head.value?.opaque &&
    operation.deadlineMs >= head.deadlineMs - TIMEOUT_SLACK_MS &&
    operation.deadlineMs <= head.deadlineMs + TIMEOUT_SLACK_MS
  );
}
