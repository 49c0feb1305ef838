import type { Listener } from "./answers.js";
import { TidelockError } from "./errors.js";
import { Queue } from "./queue.js";
import type { Unknown } from "./values.js";
import { CANCELLED, type Call, KEPT_OUTCOMES, type Operation, type Window, type Word } from "./window.js";

/**
 * Admits a writer's puts, and tells their callers how they ended. The outcome of a put that ended as unknown is held,
 * so that `done` stays below it, until a repeat has heard it.
 */
export class Putters implements Listener {
  /** Puts that wait for room. */
  readonly backlog = new Queue<Operation>();
  /** The size of their values. It counts only until the partition has opened. */
  unnumberedBytes = 0;
  readonly #port: string;
  readonly #window: Window;
  readonly #holds: boolean;
  /** Puts that ended as unknown, each with its last word once there is one. */
  readonly #unknown = new Map<number, Word | undefined>();
  readonly #repeats = new Map<number, Call>();
  /** In order of seq. */
  readonly #held: number[] = [];

  constructor(port: string, window: Window, holds: boolean) {
    this.#port = port;
    this.#window = window;
    this.#holds = holds;
  }

  heardThrough(): number {
    return (this.#held[0] ?? Infinity) - 1;
  }

  /** The cluster would never accept a put too far above a held outcome. */
  admit(): void {
    while (this.#window.room() > 0) {
      const put = this.backlog.shift();
      if (put === undefined) return;
      if (this.#window.next - this.heardThrough() > KEPT_OUTCOMES) {
        const advice = `put ${this.#held[0]} on ${this.#port} ended as unknown; repeat it first`;
        put.call?.caller(new TidelockError("TOO_MANY", `not sent: ${advice}`));
      } else {
        this.#window.add(put);
        put.call?.onNumbered?.(put.seq);
      }
    }
  }

  repeat(seq: number, repeat: Call): void {
    if (!this.#unknown.has(seq)) throw new RangeError(`put ${seq} on ${this.#port} did not end as unknown`);
    if (this.#repeats.has(seq)) throw new RangeError(`put ${seq} on ${this.#port} is being repeated already`);
    this.#repeats.set(seq, repeat);
    this.#answerRepeat(seq);
  }

  cancel(): void {
    this.endBacklog(Infinity, () => ({ ...CANCELLED, partition: this.#window.partition }));
  }

  /** Ends the waits that have no operation of their own. Returns whether a timeout is left. */
  expire(nowMs: number, noRoom: () => Word): boolean {
    this.endBacklog(nowMs, noRoom);
    for (const [seq, repeat] of this.#repeats) {
      if (nowMs < repeat.deadlineMs) continue;
      this.#repeats.delete(seq);
      repeat.caller({
        outcome: "unknown",
        seq,
        partition: this.#window.partition,
        reason: "the cluster has still not settled it",
      });
    }
    return this.backlog.length > 0 || this.#repeats.size > 0;
  }

  endBacklog(dueByMs: number, word: () => Word): void {
    for (const put of this.backlog.extract((waiting) => waiting.deadlineMs <= dueByMs)) {
      this.unnumberedBytes -= put.value?.bytes.length ?? 0;
      put.call?.caller(word());
    }
  }

  onUnknown(put: Call, unknown: Unknown): void {
    put.toldUnknown = true;
    put.caller(unknown);
    this.#unknown.set(unknown.seq, undefined);
    if (this.#holds) this.#held.splice(this.#held.findLastIndex((seq) => seq < unknown.seq) + 1, 0, unknown.seq);
    for (const oldest of this.#unknown.keys()) {
      if (this.#unknown.size <= 2 * KEPT_OUTCOMES) break;
      this.#unknown.delete(oldest);
    }
  }

  onLastWord(seq: number, put: Call | undefined, word: Word): void {
    if (put?.toldUnknown) {
      this.#unknown.set(seq, word);
      this.#answerRepeat(seq);
    } else {
      put?.caller(word);
    }
  }

  #answerRepeat(seq: number): void {
    const word = this.#unknown.get(seq);
    const repeat = this.#repeats.get(seq);
    if (word === undefined || repeat === undefined) return;
    this.#repeats.delete(seq);
    const index = this.#held.indexOf(seq);
    if (index >= 0) this.#held.splice(index, 1);
    repeat.caller(word);
  }
}
