import { TidelockError } from "./errors.js";
import { readKeptPuts } from "./kept.js";
import { closeAll, type Partitions } from "./partitions.js";
import { Subscription } from "./subscription.js";
import {
  type Completed,
  type Outcome,
  type Refused,
  type Taken,
  type TakeOutcome,
  toPayload,
  type Unknown,
} from "./values.js";
import { Call, type Caller } from "./window.js";
import { toNumber } from "./wire.js";

export interface CallOptions {
  /** Without it, the call waits for as long as it takes, through any failover, and is never unknown. */
  timeoutMs?: number | undefined;
}

/** Runs `start`, and settles as the operation that it started does. */
function call<Result extends Outcome>(options: CallOptions | undefined, start: (call: Call) => void): Promise<Result> {
  return new Promise((resolve, reject) => {
    const timeoutMs = options?.timeoutMs;
    if (Number.isNaN(timeoutMs)) throw new RangeError("the timeout is not a number");
    const caller: Caller = (word) => (word instanceof TidelockError ? reject(word) : resolve(word as Result));
    start(new Call(caller, timeoutMs === undefined ? Infinity : performance.now() + timeoutMs));
  });
}

/**
 * What writers and readers have in common. An open one keeps the process running.
 *
 * Numbers belong to a partition. So at a port with several, ask `partition(index)` for whatever goes by a seq.
 */
abstract class PortSession {
  readonly port: string;
  readonly client: string;
  /** How many partitions the port has, or 1. */
  readonly partitionCount: number;
  /** Those that this session uses, in order. A writer whose name is the key has one. */
  readonly partitionIndexes: readonly number[];
  /** @internal */
  readonly partitions: Partitions;

  /** @internal */
  constructor(partitions: Partitions) {
    this.partitions = partitions;
    this.port = partitions.port;
    this.client = partitions.settings.client;
    this.partitionCount = partitions.routing?.count ?? 1;
    this.partitionIndexes = partitions.sessions.map((session) => session.window.partition);
  }

  /** The client's done when the session opened. */
  get doneAtOpen(): number {
    return toNumber(this.partitions.only().atOpen?.done);
  }

  /** The client's first unused seq when the session opened. Outcomes were kept between the two. */
  get nextSeqAtOpen(): number {
    return toNumber(this.partitions.numbered().atOpen?.nextSeq);
  }

  /**
   * The number that the next operation to enter the window will get. This and `nextSeqAtOpen` throw `REPARTITIONED` for
   * a writer that has put under another count of partitions or another key, since it would skip the wrong records.
   */
  get nextSeq(): number {
    return this.partitions.numbered().window.next;
  }

  /** How many operations in the window have not settled. */
  get outstanding(): number {
    return this.partitions.sessions.reduce((sum, session) => sum + session.unsettled(), 0);
  }

  /** How many more operations fit every partition's window now. Others wait, for at most their timeouts. */
  get room(): number {
    const { gathering, sessions, settings } = this.partitions;
    if (gathering) return Math.max(0, settings.window - gathering.callers);
    return sessions.reduce((least, session) => Math.min(least, session.room()), Infinity);
  }

  /** Whether it still takes calls, which it does not once it is closing or has failed at any partition. */
  get isOpen(): boolean {
    return this.partitions.sessions.every((session) => session.isOpen);
  }

  /** Resolves once there is room. Await it between calls that are not awaited, so that memory stays bounded. */
  async ready(): Promise<void> {
    for (; ; await this.partitions.changed()) {
      for (const session of this.partitions.sessions) session.requireOpen();
      if (this.room > 0) return;
    }
  }

  /** Has the operations that are still waiting refused. Any that wins the race completes as usual. */
  cancel(): void {
    this.partitions.cancel();
  }

  /**
   * Resolves with true once every operation so far is saved or settled, so that no `lossy` or priority can pass it
   * over. At a port that saves no requests it resolves with false at once. A reader's does not wait past the connect
   * timeout for a partition that is down.
   */
  receipt(): Promise<boolean> {
    return this.partitions.receipt();
  }

  /** Resolves once the cluster has saved done for all that has been acknowledged so far. */
  async saveDone(): Promise<void> {
    await Promise.all(this.partitions.sessions.map((session) => session.saveDone()));
  }

  /**
   * Cancels what still waits, then saves done or erases a throwaway name. It gives up after five seconds, and fails if
   * a durable name's done may not be saved. A named writer cancels nothing, so that no number is used up.
   */
  close(): Promise<void> {
    return closeAll(this.partitions.sessions);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}

/** Puts values to one port, in the order of the calls. Calls need not wait for each other. */
export class Writer extends PortSession {
  /** This session at one partition, with that one's numbers. It waits for the partition to open. */
  async partition(index: number): Promise<Writer> {
    return new Writer(await this.partitions.one(index));
  }

  /** Where a put of the value would go. Throws if it lacks its key. */
  partitionOf(value: unknown): number {
    return this.partitions.indexOf(toPayload(value));
  }

  /** Puts a `Uint8Array` as opaque bytes, a `Payload` as it is, and anything else as JSON. */
  put(value: unknown, options?: CallOptions): Promise<Outcome> {
    return this.putNumbered(value, options, undefined);
  }

  /** @internal */
  putNumbered(value: unknown, options: CallOptions | undefined, onNumbered: Call["onNumbered"]): Promise<Outcome> {
    return call(options, (put) => {
      put.onNumbered = onNumbered;
      const { partitions } = this;
      if (!partitions.goesByValue) return partitions.only().put(value, put);
      const payload = toPayload(value);
      partitions.get(partitions.indexOf(payload)).put(payload, put);
    });
  }

  /** Waits again for a put whose outcome was unknown. Putting the value again could double it. */
  repeat(put: Unknown | number, options?: CallOptions): Promise<Outcome> {
    return call(options, (repeat) => {
      const [session, seq] = this.partitions.locate(put);
      session.repeat(seq, repeat);
    });
  }

  /** The outcomes kept for this client, in order of seq. Ask before the first put, whose done releases them. */
  async keptOutcomes(): Promise<(Completed | Refused)[]> {
    const each = this.partitionIndexes.map(async (index) => readKeptPuts((await this.partitions.one(index)).only()));
    return (await Promise.all(each)).flat();
  }
}

/** Takes items from one port. `for await` keeps takes outstanding, and runs until the reader is closed. */
export class Reader extends PortSession implements AsyncIterable<Taken> {
  #subscription: Subscription | undefined;

  /** This session at one partition, with that one's numbers. It waits for the partition to open. */
  async partition(index: number): Promise<Reader> {
    return new Reader(await this.partitions.one(index));
  }

  take(options?: CallOptions): Promise<TakeOutcome> {
    return call(options, (take) => {
      if (this.#subscription) {
        throw new Error(`the reader of ${this.port} has been iterated, so its items go to the iteration`);
      }
      (this.partitions.gathering ?? this.partitions.only()).take(take);
    });
  }

  /** Says that an item has been dealt with, in any order. With one partition, its seq will do. */
  acknowledge(taken: Taken | number): void {
    const [session, seq] = this.partitions.locate(taken);
    session.acknowledge(seq);
  }

  [Symbol.asyncIterator](): AsyncIterator<Taken, undefined> {
    this.#subscription ??= new Subscription(this.partitions);
    return this.#subscription;
  }
}
