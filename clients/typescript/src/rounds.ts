import type { Source } from "./source.js";

export const ROUND_MS = 200;
/** When no other partition could want the take. */
const REST_MS = 10 * ROUND_MS;
/** Time for the other parties of the last step to come again. */
const AGAIN_MS = ROUND_MS / 10;

/**
 * Spreads a reader's takes over its partitions, when there may be no more of them than callers. Each take is timed, so
 * that it comes back to be placed again.
 *
 * With enough callers, every partition has a take, and each item earns its partition two more. With fewer, they go
 * round: to a partition that has just given, or one that has not been asked for a while. If there is neither they wait
 * at the partition that the time of day picks, so that readers which must take in one step meet there.
 */
export class Rounds {
  readonly #sources: readonly Source[];
  #nextToAsk = 0;
  #nextToGive = 0;
  #askedLast = false;

  constructor(sources: readonly Source[]) {
    this.#sources = sources;
  }

  /** `spare` callers have no take. Each partition must be asked after `overdueMs`, and `deadlineMs` is to come. */
  place(callers: number, spare: number, nowMs: number, overdueMs: number, deadlineMs: number): void {
    const sources = this.#sources;
    const isIdle = (source: Source) => source.takes.size === 0 && source.room(nowMs) > 0;
    const isDue = (source: Source) =>
      (source.emptyAtMs < overdueMs || nowMs - source.heardAtMs >= ROUND_MS) && isIdle(source);
    const isGiving = (source: Source) => source.promise > 0 && source.room(nowMs) > 0;
    const uncovered = sources.filter(isIdle);
    const covers = spare >= uncovered.length;
    let left = spare;
    if (covers) {
      const endsAtMs = Math.min(deadlineMs, nowMs + (callers >= 2 * sources.length ? REST_MS : ROUND_MS));
      for (const source of uncovered) source.take(1, source.emptyAtMs < overdueMs ? nowMs : endsAtMs);
      left -= uncovered.length;
    }
    const share = Math.max(1, Math.floor(left / Math.max(1, sources.filter(isGiving).length)));
    while (left > 0) {
      const toGive = this.#first(this.#nextToGive, isGiving);
      const toAsk = covers || (this.#askedLast && toGive) ? undefined : this.#first(this.#nextToAsk, isDue);
      this.#askedLast = toAsk !== undefined;
      if (toAsk) {
        this.#nextToAsk = sources.indexOf(toAsk) + 1;
        toAsk.take(1, nowMs);
        left--;
      } else if (toGive) {
        this.#nextToGive = sources.indexOf(toGive) + 1;
        const count = Math.min(share, left, toGive.promise, toGive.room(nowMs));
        toGive.promise -= count;
        toGive.take(count, Math.min(deadlineMs, nowMs + (covers ? ROUND_MS : AGAIN_MS)));
        left -= count;
      } else {
        break;
      }
    }
    const dayMs = Date.now();
    for (; left > 0 && overdueMs === -Infinity; left--) {
      const meeting = this.#first(Math.floor(dayMs / ROUND_MS), isIdle);
      if (!meeting) return;
      meeting.take(1, Math.min(deadlineMs, nowMs + ROUND_MS - (dayMs % ROUND_MS)));
    }
  }

  #first(start: number, isWanted: (source: Source) => boolean): Source | undefined {
    for (let step = 0; step < this.#sources.length; step++) {
      const source = this.#sources[(start + step) % this.#sources.length] as Source;
      if (isWanted(source)) return source;
    }
    return undefined;
  }
}
