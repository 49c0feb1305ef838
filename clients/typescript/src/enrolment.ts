import type { Opened } from "./wire.js";

/**
 * Has a named reader subscribe at all its partitions of a log before it takes at any, since one that was down could
 * otherwise let its items expire. Each partition then notes that, so the name's later readers wait for none.
 */
export class Enrolment {
  readonly missing: Set<number>;
  /** The sessions flush whenever it begins or ends. */
  readonly flushes: (() => void)[] = [];
  begun = false;

  constructor(readonly indexes: readonly number[]) {
    this.missing = new Set(indexes);
  }

  /** Undefined unless the port is a log's. */
  join(partition: number, opened: Opened): Member | undefined {
    if (!opened.subscribes) return undefined;
    const noted = new Set(opened.subscribedAt);
    this.learn(noted);
    const isNoted = this.indexes.every((index) => noted.has(index));
    return new Member(this, partition, isNoted);
  }

  begin(): void {
    if (this.begun) return;
    this.begun = true;
    for (const flush of this.flushes) flush();
  }

  learn(subscribed: Iterable<number>): void {
    if (this.missing.size === 0) return;
    for (const index of subscribed) this.missing.delete(index);
    if (this.missing.size === 0) for (const flush of this.flushes) flush();
  }
}

/** One session's part in it, on one stream. */
export class Member {
  #asked = false;

  constructor(
    private readonly enrolment: Enrolment,
    private readonly partition: number,
    private told: boolean,
  ) {}

  /** Whether its takes may go out. The first to ask begins the enrolment. */
  mayTake(): boolean {
    this.enrolment.begin();
    return this.enrolment.missing.size === 0;
  }

  /** Whether the others wait for its answer. */
  isAwaited(): boolean {
    return this.enrolment.begun && this.enrolment.missing.has(this.partition);
  }

  /** What it has yet to send, if anything. */
  next(): { partitions: number[] } | undefined {
    const { begun, missing, indexes } = this.enrolment;
    if (!begun || this.told || (this.#asked && missing.size > 0)) return undefined;
    this.#asked = true;
    this.told = missing.size === 0;
    return { partitions: this.told ? [...indexes] : [this.partition] };
  }

  subscribed(): void {
    this.enrolment.learn([this.partition]);
  }
}
