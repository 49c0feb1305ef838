import { disownsItems, TidelockError } from "./errors.js";
import { TICK_MS } from "./link.js";
import { ROUND_MS, Rounds } from "./rounds.js";
import type { Session } from "./session.js";
import { Source } from "./source.js";
import type { Refused, Taken } from "./values.js";
import { CANCELLED, type Call, GRACE_MS, type Word } from "./window.js";

const TIMEOUT: Refused = { outcome: "refused", seq: 0, partition: 0, reason: "timeout" };

/**
 * Serves a reader's callers from several partitions.
 *
 * A take belongs to one partition. A named reader has one at each for every caller, and keeps the surplus for its next
 * callers or its name's next session. Any other has no more takes than callers, which `Rounds` moves about. Either way
 * a caller is refused for its timeout only when every partition has had nothing to give since then.
 *
 * Before a `lossy` or a priority, a step passes over a reader that is not there. So at such a port the takes must stand:
 * they wait at every partition, with no timeout. A reader that has nowhere to keep the surplus is rejected.
 */
export class Gathering {
  readonly #sources: Source[];
  readonly #rounds: Rounds;
  /** Each with what it hears unless a take that is out brings an item. Until it has that, it gets new takes. */
  readonly #waiting = new Map<Call, Word | undefined>();
  /** Those that may have an item which nobody has claimed, in the order of their turns. */
  readonly #stocked = new Set<Source>();
  #failure: TidelockError | undefined;
  /** Gets the items that come for no caller. */
  #onSurplus: ((taken: Taken) => void) | undefined;
  #lastCallerLeftAtMs = -Infinity;
  #advanceDue = false;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly port: string,
    sessions: readonly Session[],
    private readonly takesAhead: boolean,
  ) {
    this.#sources = sessions.map((session) => new Source(session));
    this.#rounds = new Rounds(this.#sources);
    for (const source of this.#sources) source.session.onProgress = () => this.#onProgress(source);
  }

  get callers(): number {
    return this.#waiting.size;
  }

  /** Each partition may have only `limit` takes at a time. Call `placeTakes` when that grows. */
  serveWorker(onSurplus: (taken: Taken) => void, limit: (partition: number) => number): void {
    this.#onSurplus = onSurplus;
    for (const source of this.#sources) source.limit = () => limit(source.session.window.partition);
  }

  /** After a failure, it gives the items that it has, and those of the takes that are still out. */
  take(call: Call): void {
    if (this.#failure && !this.#hasMore(this.#failure)) throw this.#failure;
    this.#waiting.set(call, this.#failure);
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
    let [wanting, overdueMs, nextMs, anyPatient] = [0, -Infinity, Infinity, false];
    for (const [{ deadlineMs }, word] of this.#waiting) {
      if (word) continue;
      wanting++;
      anyPatient ||= deadlineMs > nowMs;
      if (deadlineMs <= nowMs) overdueMs = Math.max(overdueMs, deadlineMs);
      else nextMs = Math.min(nextMs, deadlineMs);
    }
    if (wanting === 0) return;
    const stands = this.#mustStand();
    if (!(stands || this.takesAhead)) {
      const spare = wanting - this.#liveTakes(nowMs);
      if (spare > 0) this.#rounds.place(wanting, spare, nowMs, overdueMs, nextMs);
    } else if (!(this.takesAhead || this.#onSurplus)) {
      this.#reject();
    } else if (stands && anyPatient) {
      this.#placeAtEach(wanting, nowMs, -Infinity, Infinity);
    } else {
      this.#placeAtEach(wanting, nowMs, overdueMs, nextMs);
    }
  }

  #placeAtEach(callers: number, nowMs: number, overdueMs: number, endsAtMs: number): void {
    for (const source of this.#sources) {
      const verdictIsDue = source.emptyAtMs < overdueMs;
      // They were started for a more patient caller.
      if (verdictIsDue && source.waitsPast(nowMs)) source.cancel(nowMs);
      const count = Math.min(callers - source.takes.size, source.room(nowMs));
      if (count > 0) source.take(count, verdictIsDue ? nowMs : endsAtMs);
    }
  }

  #mustStand(): boolean {
    return this.#sources.some((source) => source.session.savesRequests);
  }

  #reject(): void {
    const cause = `a lossy or a priority at ${this.port} passes over a reader that does not wait at all its partitions`;
    const advice = "so give the reader a name, or have it take all that comes";
    this.endAll(new TidelockError("BAD_REQUEST", `${cause}. That may bring more items than were asked for, ${advice}`));
  }

  #hasMore(failure: TidelockError): boolean {
    const sessions = this.#sources.map((source) => source.session);
    if (disownsItems(failure) || sessions.some((session) => session.isClosed)) return false;
    return sessions.some((session) => session.hasItemsToGive()) || this.#liveTakes(performance.now()) > 0;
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
      if (!(longest || this.#onSurplus)) return;
      const { session } = source;
      const word = session.isOpen || session.takers.holdsItems() ? session.takers.claim() : undefined;
      this.#stocked.delete(source);
      if (!word) continue;
      this.#stocked.add(source);
      if (longest && !(this.#onSurplus && this.#allAreEnding())) {
        this.#tell(longest, word);
        this.#lastCallerLeftAtMs = performance.now();
      } else if ("item" in word) {
        // It must not run amid the session's work.
        queueMicrotask(() => this.#onSurplus?.(word));
      }
    }
  }

  #allAreEnding(): boolean {
    for (const word of this.#waiting.values()) {
      if (!word) return false;
    }
    return true;
  }

  #advanceSoon(): void {
    if (this.#advanceDue || (this.#waiting.size === 0 && !this.#onSurplus)) return;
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
    this.#release(nowMs);
    this.placeTakes();
    clearTimeout(this.#timer);
    if (this.#needsTimer(nowMs)) this.#timer = setTimeout(() => this.#advance(), TICK_MS);
  }

  /** A caller stays while a take could bring an item that nobody else wants, or that has beaten its cancel or error. */
  #release(nowMs: number): void {
    const takes = !this.#allAreEnding() && (this.takesAhead || this.#mustStand()) ? 0 : this.#liveTakes(nowMs);
    for (const [call, word] of this.#waiting) {
      const isFree = this.#waiting.size > takes || (this.takesAhead && word === TIMEOUT);
      if (word && isFree) this.#tell(call, word);
    }
    if (this.#waiting.size === 0 || !this.#allAreEnding()) return;
    // They stay for takes that nobody wants, and a standing one would never end.
    for (const source of this.#sources) {
      if (source.waitsPast(nowMs)) source.cancel(nowMs);
    }
  }

  #needsTimer(nowMs: number): boolean {
    if (this.#waiting.size > 0) {
      const goesRound = !(this.takesAhead || this.#mustStand());
      return goesRound || [...this.#waiting].some(([call, word]) => word || call.deadlineMs !== Infinity);
    }
    // A busy worker's standing takes would get jobs that an idle one could do.
    const standing = this.#onSurplus ? this.#sources.filter((source) => source.waitsPast(nowMs)) : [];
    if (nowMs - this.#lastCallerLeftAtMs < ROUND_MS) return standing.length > 0;
    for (const source of standing) source.cancel(nowMs);
    return false;
  }

  /** Ends a wait whose time is up, once no partition that answers has anything more to say. */
  #judge(call: Call, nowMs: number): void {
    for (const source of this.#sources) source.judgeBySilence(nowMs);
    const unasked = this.#sources.filter((source) => source.emptyAtMs < call.deadlineMs);
    // At a log, the others may only be waiting for one that has not opened.
    const stuck = unasked.find((source) => !source.session.atOpen) ?? unasked[0];
    if (!stuck) {
      this.#waiting.set(call, TIMEOUT);
    } else if (nowMs >= call.deadlineMs + GRACE_MS && unasked.every((source) => source.isStuck(nowMs))) {
      const { partition } = stuck.session.window;
      const full = stuck.session.atOpen && stuck.takes.size === 0;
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
