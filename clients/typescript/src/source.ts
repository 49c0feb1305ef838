import { TidelockError } from "./errors.js";
import type { Session } from "./session.js";
import { GRACE_MS, type Word } from "./window.js";

/** The takes that a `Gathering` has at one partition, and what they have shown. */
export class Source {
  /** When each take that has had no last word is to end, by seq. */
  readonly takes = new Map<number, number>();
  /** It had nothing to give at this time. */
  emptyAtMs = -Infinity;
  heardAtMs = -Infinity;
  /** How many more takes its recent items call for. */
  promise = 0;
  /** It may have no more takes than this. */
  limit = (): number => Infinity;
  #askedAtMs = -Infinity;
  #cancelledBelow = 0;

  constructor(readonly session: Session) {
    session.takers.onWord = (seq, word) => this.#onWord(seq, word);
  }

  room(nowMs: number): number {
    if (!this.session.isOpen || this.isSilent(nowMs)) return 0;
    return Math.max(0, Math.min(this.session.window.room(), this.limit() - this.takes.size));
  }

  /** Whether a take's verdict is well overdue. It may yet complete. */
  isSilent(nowMs: number): boolean {
    const [firstEndsAtMs = Infinity] = this.takes.values();
    return nowMs > Math.max(firstEndsAtMs, this.heardAtMs) + GRACE_MS;
  }

  /** Whether no verdict can be expected of it. */
  isStuck(nowMs: number): boolean {
    if (this.takes.size === 0) return this.room(nowMs) === 0;
    return this.isSilent(nowMs) || (this.waitsPast(nowMs) && !this.session.isAnswering());
  }

  /** A take that waits on gets no verdict, but one that a live leader has left unanswered has found nothing. */
  judgeBySilence(nowMs: number): void {
    const sinceMs = nowMs - GRACE_MS;
    if (this.waitsPast(nowMs) && Math.max(this.#askedAtMs, this.heardAtMs) <= sinceMs && this.session.isAnswering()) {
      this.emptyAtMs = Math.max(this.emptyAtMs, sinceMs);
    }
  }

  take(count: number, endsAtMs: number): void {
    const { window, takers } = this.session;
    if (this.takes.size === 0) this.#askedAtMs = performance.now();
    // Thousands of an earlier session's refusals may follow the first.
    const started = Math.min(window.room(), Math.max(count, takers.skipping ? takers.ownFrom - window.next : 0));
    for (let step = 0; step < started; step++) this.takes.set(window.next + step, endsAtMs);
    this.session.takeAhead(started, endsAtMs);
  }

  waitsPast(momentMs: number): boolean {
    const [firstEndsAtMs = -Infinity] = this.takes.values();
    return firstEndsAtMs > momentMs;
  }

  cancel(nowMs: number): void {
    if (this.takes.size === 0) return;
    this.session.cancel();
    this.#cancelledBelow = this.session.window.next;
    for (const [seq, endsAtMs] of this.takes) this.takes.set(seq, Math.min(endsAtMs, nowMs));
  }

  #onWord(seq: number, word: Word): void {
    const endsAtMs = this.takes.get(seq) ?? -Infinity;
    const refusal = !(word instanceof TidelockError) && word.outcome === "refused" ? word.reason : undefined;
    this.takes.delete(seq);
    this.heardAtMs = performance.now();
    this.promise = refusal === undefined ? this.promise + 2 : 0;
    if (refusal === "timeout" && seq >= Math.max(this.#cancelledBelow, this.session.takers.ownFrom)) {
      this.emptyAtMs = Math.max(this.emptyAtMs, endsAtMs);
    }
  }
}
