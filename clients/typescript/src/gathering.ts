import type { TidelockError } from "./errors.js";
import { TICK_MS } from "./link.js";
import { Rounds } from "./rounds.js";
import type { Session } from "./session.js";
import { Source } from "./source.js";
import type { Refused } from "./values.js";
import { CANCELLED, type Call, GRACE_MS, type Word } from "./window.js";

const TIMEOUT: Refused = { outcome: "refused", seq: 0, partition: 0, reason: "timeout" };

/**
 * Serves a reader's callers from several partitions.
 *
 * A take belongs to one partition. A named reader has one at each for every caller, and keeps the surplus for its next
 * callers or its name's next session. Any other has no more takes than callers, which `Rounds` moves about. Either way
 * a caller is refused for its timeout only when every partition has had nothing to give since then.
 */
export class Gathering {
  readonly #sources: Source[];
  readonly #rounds: Rounds | undefined;
  /** Each with what it hears unless a take that is out brings an item. Until it has that, it gets new takes. */
  readonly #waiting = new Map<Call, Word | undefined>();
  /** Those that may have an item which nobody has claimed, in the order of their turns. */
  readonly #stocked = new Set<Source>();
  #failure: TidelockError | undefined;
  #advanceDue = false;
  #timer: NodeJS.Timeout | undefined;

  constructor(sessions: readonly Session[], takesAhead: boolean) {
    this.#sources = sessions.map((session) => new Source(session));
    this.#rounds = takesAhead ? undefined : new Rounds(this.#sources);
    for (const source of this.#sources) source.session.onProgress = () => this.#onProgress(source);
  }

  get callers(): number {
    return this.#waiting.size;
  }

  take(call: Call): void {
    if (this.#failure) throw this.#failure;
    this.#waiting.set(call, undefined);
    this.#handOut();
    this.#advanceSoon();
  }

  endAll(word: Word): void {
    for (const [call, earlier] of this.#waiting) this.#waiting.set(call, earlier ?? word);
    for (const source of this.#sources) source.cancel(performance.now());
    this.#advanceSoon();
  }

  placeTakes(): void {
    const nowMs = performance.now();
    let [wanting, overdueMs, nextMs] = [0, -Infinity, Infinity];
    for (const [{ deadlineMs }, word] of this.#waiting) {
      if (word) continue;
      wanting++;
      if (deadlineMs <= nowMs) overdueMs = Math.max(overdueMs, deadlineMs);
      else nextMs = Math.min(nextMs, deadlineMs);
    }
    if (this.#rounds) {
      const spare = wanting - this.#liveTakes(nowMs);
      if (spare > 0) this.#rounds.place(wanting, spare, nowMs, overdueMs, nextMs);
      return;
    }
    for (const source of this.#sources) {
      const verdictIsDue = source.emptyAtMs < overdueMs;
      // They were started for a more patient caller.
      if (verdictIsDue && source.waitsPast(nowMs)) source.cancel(nowMs);
      const count = wanting - source.takes.size;
      if (count > 0 && source.room(nowMs) > 0) source.take(count, verdictIsDue ? nowMs : nextMs);
    }
  }

  #onProgress(source: Source): void {
    const { session } = source;
    this.#stocked.add(source);
    this.#handOut();
    const [longest] = this.#waiting.keys();
    const reason = session.takers.refusal;
    if (reason && longest) {
      this.#tell(longest, { outcome: "refused", seq: 0, partition: session.window.partition, reason });
      session.takers.refusal = undefined;
    }
    if (!this.#failure && !session.isOpen) {
      this.#failure = session.whyNotOpen();
      this.endAll(session.isClosing ? CANCELLED : (this.#failure ?? CANCELLED));
    }
    this.#advanceSoon();
  }

  #handOut(): void {
    for (const source of this.#stocked) {
      const [longest] = this.#waiting.keys();
      if (!longest) return;
      const word = source.session.takers.claim();
      this.#stocked.delete(source);
      if (word) {
        this.#stocked.add(source);
        this.#tell(longest, word);
      }
    }
  }

  #advanceSoon(): void {
    if (this.#advanceDue || this.#waiting.size === 0) return;
    this.#advanceDue = true;
    setImmediate(() => this.#advance());
  }

  #advance(): void {
    this.#advanceDue = false;
    this.#handOut();
    const nowMs = performance.now();
    for (const [call, word] of this.#waiting) {
      if (!word && nowMs >= call.deadlineMs) this.#judge(call, nowMs);
    }
    // Without taking ahead, a caller stays while a take could bring an item that nobody else would want.
    const takes = this.#rounds ? this.#liveTakes(nowMs) : 0;
    let timed = false;
    for (const [call, word] of this.#waiting) {
      if (word && this.#waiting.size > takes) this.#tell(call, word);
      else timed ||= this.#rounds !== undefined || call.deadlineMs !== Infinity;
    }
    this.placeTakes();
    clearTimeout(this.#timer);
    if (timed) this.#timer = setTimeout(() => this.#advance(), TICK_MS);
  }

  /** Ends a wait whose time is up, once no partition that answers has anything more to say. */
  #judge(call: Call, nowMs: number): void {
    const unasked = this.#sources.filter((source) => source.emptyAtMs < call.deadlineMs);
    // At a log, the others may only be waiting for one that has not opened.
    const stuck = unasked.find((source) => !source.session.atOpen) ?? unasked[0];
    if (!stuck) {
      this.#waiting.set(call, TIMEOUT);
    } else if (nowMs >= call.deadlineMs + GRACE_MS && unasked.every((source) => source.isStuck(nowMs))) {
      const { partition } = stuck.session.window;
      const full = stuck.session.atOpen && !stuck.isSilent(nowMs);
      const reason = `partition ${partition} ${full ? "has too many unacknowledged items" : "has not answered"}`;
      this.#tell(call, { outcome: "unknown", seq: 0, partition, reason });
    }
  }

  #liveTakes(nowMs: number): number {
    return this.#sources.reduce((sum, source) => sum + (source.isSilent(nowMs) ? 0 : source.takes.size), 0);
  }

  #tell(call: Call, word: Word): void {
    this.#waiting.delete(call);
    call.caller(word);
  }
}
