import { inDoubt, TidelockError } from "./errors.js";
import type { CallOptions, Reader, Writer } from "./ports.js";
import { type Outcome, type Payload, type Taken, toPayload } from "./values.js";

/** `setTimeout` fires at once past this. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

const NO_REQUEST = 0;

interface Stamp {
  seq?: unknown;
}

export interface CallerOptions {
  /** Gets the replies to an earlier process of this name, and to calls whose time was up. Without it they are dropped. */
  unawaited?: ((reply: Taken) => void) | undefined;
}

/** A call was refused, or its time is up. Unless it was `refused`, it may yet be carried out, and a new call would be a second. */
export class NoReplyError extends Error {
  override readonly name = "NoReplyError";

  constructor(
    message: string,
    /** Of the request, which a late reply has too. */
    readonly seq: number,
    readonly refused: boolean,
  ) {
    super(message);
  }
}

/**
 * Puts requests to a port behind a `stamp`, and takes their replies from a `mailbox`, under one durable name.
 * Each opening begins its numbers at a random one, so no other request of the name has had a call's `seq`.
 */
export class Caller {
  readonly client: string;
  readonly #writer: Writer;
  readonly #reader: Reader;
  readonly #unawaited: CallerOptions["unawaited"];
  readonly #awaited = new Map<number, (reply: Payload | TidelockError) => void>();
  readonly #taking: Promise<void>;
  #failure: TidelockError | undefined;

  /** @internal */
  constructor(writer: Writer, reader: Reader, options: CallerOptions) {
    this.client = writer.client;
    this.#writer = writer;
    this.#reader = reader;
    this.#unawaited = options.unawaited;
    this.#taking = this.#take();
  }

  /** Resolves with the reply to this very call, or rejects with a `NoReplyError`. Any number may be under way. */
  async call(value: unknown, options?: CallOptions): Promise<Payload> {
    if (this.#failure) throw this.#failure;
    const payload = toPayload(value);
    const deadline = performance.now() + (options?.timeoutMs ?? Infinity);
    let number = NO_REQUEST;
    // The reply may overtake the put's outcome.
    let early: Payload | TidelockError | undefined;
    try {
      const put = await this.#writer.putNumbered(payload, options, (seq) => {
        number = seq;
        this.#awaited.set(seq, (reply) => {
          early = reply;
        });
      });
      if (put.outcome === "refused") throw this.#noReply(put, `was refused: ${put.reason}`);
      const word = early ?? this.#failure;
      if (word instanceof TidelockError) throw word;
      return word ?? (await this.#awaitReply(put, deadline));
    } finally {
      this.#awaited.delete(number);
    }
  }

  /** Calls that still wait fail as CLOSED. Their replies stay in the mailbox, for the name's next caller. */
  async close(): Promise<void> {
    try {
      await Promise.all([this.#writer.close(), this.#reader.close()]);
    } finally {
      await this.#taking;
    }
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #awaitReply(put: Outcome, deadline: number): Promise<Payload> {
    const number = put.seq;
    return new Promise((resolve, reject) => {
      let timer: NodeJS.Timeout | undefined;
      const watch = (): void => {
        const leftMs = deadline - performance.now();
        if (leftMs > 0) {
          timer = setTimeout(watch, Math.min(leftMs, LONGEST_TIMER_MS));
        } else {
          this.#awaited.delete(number);
          reject(this.#noReply(put, "has no reply yet, and may still be carried out"));
        }
      };
      this.#awaited.set(number, (reply) => {
        clearTimeout(timer);
        if (reply instanceof TidelockError) reject(reply);
        else resolve(reply);
      });
      if (deadline < Infinity) watch();
    });
  }

  async #take(): Promise<void> {
    let failure = new TidelockError("CLOSED", "the caller was closed");
    try {
      for await (const taken of this.#reader) this.#hear(taken);
    } catch (error) {
      failure = error instanceof TidelockError ? inDoubt(error) : new TidelockError("INTERNAL", String(error));
    }
    this.#failure = failure;
    for (const settle of this.#awaited.values()) settle(failure);
    this.#awaited.clear();
  }

  #hear(taken: Taken): void {
    const number = this.#requestOf(taken.item);
    const settle = this.#awaited.get(number);
    if (settle) {
      this.#awaited.delete(number);
      settle(taken.item);
      this.#acknowledge(taken);
    } else {
      this.#passOn(taken);
    }
  }

  #passOn(taken: Taken): void {
    try {
      this.#unawaited?.(taken);
      this.#acknowledge(taken);
    } catch (error) {
      // Unacknowledged, it comes again to the name's next caller.
      process.emitWarning(error instanceof Error ? error : String(error));
    }
  }

  #acknowledge(taken: Taken): void {
    if (!this.#failure) this.#reader.acknowledge(taken);
  }

  /** The seq in the stamp, which is the reply's `job`, as in what leaves a `jobs`, or else the reply. */
  #requestOf(reply: Payload): number {
    const whole = (reply.opaque ? null : JSON.parse(reply.text())) as (Stamp & { job?: Stamp | null }) | null;
    return [whole?.job?.seq, whole?.seq].find((seq) => typeof seq === "number") ?? NO_REQUEST;
  }

  #noReply(put: Outcome, what: string): NoReplyError {
    return new NoReplyError(`call ${put.seq} at ${this.#writer.port} ${what}`, put.seq, put.outcome === "refused");
  }
}
