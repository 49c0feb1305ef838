import { TidelockError } from "./errors.js";
import { readKeptPuts } from "./kept.js";
import type { Session } from "./session.js";
import { Subscription } from "./subscription.js";
import type { Completed, Outcome, Refused, Taken, TakeOutcome } from "./values.js";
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

/** What writers and readers have in common. An open one keeps the process running. */
abstract class PortSession {
  readonly port: string;
  readonly client: string;
  /** The client's done when the session opened. */
  readonly doneAtOpen: number;
  /** The client's first unused seq when the session opened. Outcomes were kept between the two. */
  readonly nextSeqAtOpen: number;
  /** @internal */
  protected readonly session: Session;

  /** @internal */
  constructor(session: Session) {
    this.session = session;
    this.port = session.port;
    this.client = session.settings.client;
    this.doneAtOpen = toNumber(session.atOpen?.done);
    this.nextSeqAtOpen = toNumber(session.atOpen?.nextSeq);
  }

  /** The number that the next operation to enter the window will get. */
  get nextSeq(): number {
    return this.session.window.next;
  }

  /** How many operations in the window have not settled. */
  get outstanding(): number {
    return this.session.window.unsettled;
  }

  /** How many more operations fit the window now. A call that does not fit waits, for at most its timeout. */
  get room(): number {
    return this.session.room();
  }

  /** Whether it still takes calls, which it does not once it is closing or has failed. */
  get isOpen(): boolean {
    return this.session.isOpen;
  }

  /** Resolves once there is room. Await it between calls that are not awaited, so that memory stays bounded. */
  async ready(): Promise<void> {
    for (this.session.requireOpen(); this.room === 0; this.session.requireOpen()) await this.session.changed();
  }

  /** Has the operations that are still waiting refused. Any that wins the race completes as usual. */
  cancel(): void {
    this.session.cancel();
  }

  /**
   * Resolves with true once every operation so far is saved or settled, so that no `lossy` or priority can pass it
   * over. At a port that saves no requests it resolves with false at once.
   */
  receipt(): Promise<boolean> {
    return this.session.receipt();
  }

  /** Resolves once the cluster has saved done for all that has been acknowledged so far. */
  saveDone(): Promise<void> {
    return this.session.saveDone();
  }

  /**
   * Cancels what still waits, then saves done or erases a throwaway name. It gives up after five seconds, and fails if
   * a durable name's done may not be saved. A named writer cancels nothing, so that no number is used up.
   */
  close(): Promise<void> {
    return this.session.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}

/** Puts values to one port, in the order of the calls. Calls need not wait for each other. */
export class Writer extends PortSession {
  /** Puts a `Uint8Array` as opaque bytes, a `Payload` as it is, and anything else as JSON. */
  put(value: unknown, options?: CallOptions): Promise<Outcome> {
    return call(options, (put) => this.session.put(value, put));
  }

  /** Waits again for a put whose outcome was unknown. Putting the value again could double it. */
  repeat(seq: number, options?: CallOptions): Promise<Outcome> {
    return call(options, (repeat) => this.session.repeat(seq, repeat));
  }

  /** The outcomes kept for this client, in order of seq. Ask before the first put, whose done releases them. */
  keptOutcomes(): Promise<(Completed | Refused)[]> {
    return readKeptPuts(this.session);
  }
}

/** Takes items from one port. `for await` keeps takes outstanding, and runs until the reader is closed. */
export class Reader extends PortSession implements AsyncIterable<Taken> {
  #subscription: Subscription | undefined;

  take(options?: CallOptions): Promise<TakeOutcome> {
    return call(options, (take) => {
      if (this.#subscription) {
        throw new Error(`the reader of ${this.port} has been iterated, so its items go to the iteration`);
      }
      this.session.take(take);
    });
  }

  /** Says that the item of take `seq` has been dealt with. Each item needs its own call, in any order. */
  acknowledge(seq: number): void {
    this.session.acknowledge(seq);
  }

  [Symbol.asyncIterator](): AsyncIterator<Taken, undefined> {
    this.#subscription ??= new Subscription(this.session);
    return this.#subscription;
  }
}
