const LEAST_GAP_MS = 2;

/**
 * Decides how long a session gathers operations while answers are due. A message costs both ends far more than the
 * operations in it. A writer gathers for longer if its server advises it, but for no more than half of its own wait.
 */
export class Pacer {
  #sentAtMs = 0;
  #gapMs = LEAST_GAP_MS;
  /** One operation, whose answer measures the wait. */
  #timed: { seq: number; sentAtMs: number } | undefined;

  sent(lastSeq: number, nowMs: number): void {
    this.#sentAtMs = nowMs;
    this.#timed ??= { seq: lastSeq, sentAtMs: nowMs };
  }

  completed(lastSeq: number, advisedMs: number, nowMs: number): void {
    if (this.#timed === undefined || lastSeq < this.#timed.seq) return;
    this.#gapMs = Math.max(LEAST_GAP_MS, Math.min(advisedMs, (nowMs - this.#timed.sentAtMs) / 2));
    this.#timed = undefined;
  }

  waitMs(nowMs: number): number {
    return this.#sentAtMs + this.#gapMs - nowMs;
  }
}
