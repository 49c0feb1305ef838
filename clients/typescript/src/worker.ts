import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isBehindRejection } from "./answers.js";
import { OutcomeErasedError, TidelockError } from "./errors.js";
import { type Job, Lease } from "./lease.js";
import type { Reader, Writer } from "./ports.js";
import type { Payload } from "./values.js";

export const MAX_CONCURRENCY = 8_192;
const CLOSE_MS = 5_000;
const PAUSE_MS = 25;

/** Does one job, and returns or resolves with its result. Whatever it throws fails this attempt. */
export type Handler<Value = unknown> = (job: Job<Value>) => unknown;

export interface WorkerOptions {
  /** How many handlers may run at once. Default: 1. */
  concurrency?: number | undefined;
}

/**
 * A session on one port, which is replaced under a new name when it ends.
 * @internal
 */
export class Reopening<Port extends Reader | Writer> {
  #next: Promise<void> | undefined;
  #closed = false;

  private constructor(
    public port: Port,
    private readonly open: () => Promise<Port>,
  ) {}

  static async open<Port extends Reader | Writer>(open: () => Promise<Port>): Promise<Reopening<Port>> {
    return new Reopening(await open(), open);
  }

  /** Fails, and goes on failing, if trying again cannot help. */
  async ready(): Promise<Port> {
    while (!this.port.isOpen) {
      this.#next ??= this.#replace();
      await this.#next;
    }
    return this.port;
  }

  close(): Promise<void> {
    this.#closed = true;
    return this.port.close();
  }

  async #replace(): Promise<void> {
    await sleep(PAUSE_MS);
    if (this.#closed) throw new TidelockError("CLOSED", "the worker is closed");
    try {
      this.port = await this.open();
      if (this.#closed) await this.port.close();
    } catch (error) {
      if (!(error instanceof TidelockError && ["UNREACHABLE", "TOO_MANY"].includes(error.code))) throw error;
    }
    this.#next = undefined;
  }
}

/**
 * Runs a handler on the jobs of a `jobs` buffer, until it is closed. It keeps the process running.
 *
 * Each of `concurrency` loops takes a job, has it handled while it renews the lease, and reports. A worker keeps nothing
 * that matters: the buffer gives a job again if no report comes, and ignores a second. So a take is acknowledged at once,
 * and a session that ends is replaced.
 */
export class Worker {
  readonly #work: Reopening<Reader>;
  readonly #results: Reopening<Writer>;
  readonly #handler: Handler;
  readonly #ended: Promise<void>;
  readonly #closing = new AbortController();
  #failure: unknown;
  #running = 0;
  #busyAt = 0;
  /** @internal */
  onEnd: () => void = () => {};

  /** @internal */
  constructor(work: Reopening<Reader>, results: Reopening<Writer>, handler: Handler, concurrency: number) {
    this.#work = work;
    this.#results = results;
    this.#handler = handler;
    this.#ended = this.#run(concurrency);
  }

  /**
   * Resolves once the worker has been closed. It outlasts any outage, but fails if its connector is undeployed, say.
   * If nobody waits, that is an unhandled rejection.
   */
  wait(): Promise<void> {
    return this.#ended;
  }

  /** Stops taking, waits for the handlers that run, and then up to five seconds for their reports to be saved. */
  async close(): Promise<void> {
    this.#closing.abort();
    await Promise.allSettled([this.#ended]);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  async #run(concurrency: number): Promise<void> {
    const closing = once(this.#closing.signal, "abort");
    const finished = Promise.all(Array.from({ length: concurrency }, () => this.#serve()));
    await closing;
    this.#work.port.cancel();
    this.#busyAt = performance.now();
    while (this.#running > 0 || performance.now() < this.#busyAt + CLOSE_MS) {
      if (await Promise.race([finished, sleep(10 * PAUSE_MS)])) break;
    }
    await Promise.all([this.#work.close(), this.#results.close()]);
    this.onEnd();
    if (this.#failure) throw this.#failure;
  }

  /** One report may be on its way during the next job. More would pile up while their leases run out. */
  async #serve(): Promise<void> {
    let report: Promise<void> | undefined;
    try {
      for (let lease = await this.#take(); lease; lease = await this.#take()) {
        const earlier = report;
        report = this.#report(lease, await this.#handle(lease)).catch((error) => this.#fail(error));
        await earlier;
      }
    } catch (error) {
      this.#fail(error);
    }
    await report;
  }

  #fail(error: unknown): void {
    if (!this.#closing.signal.aborted) this.#failure = error;
    this.#closing.abort();
  }

  /** Undefined once the worker is closing. */
  async #take(): Promise<Lease | undefined> {
    while (!this.#closing.signal.aborted) {
      const reader = this.#work.port;
      if (!reader.isOpen) {
        await this.#work.ready();
        continue;
      }
      const taken = await reader.take().catch(() => sleep(PAUSE_MS, undefined));
      if (taken?.outcome !== "completed") continue;
      const lease = Lease.of(taken.item);
      if (!lease) {
        const advice = `To get back what was taken, run: tidelock collect ${reader.port} --client ${reader.client}`;
        throw new TidelockError("BAD_REQUEST", `${reader.port} is not the work of a jobs buffer. ${advice}`);
      }
      reader.acknowledge(taken.seq);
      return lease;
    }
    return undefined;
  }

  async #handle(lease: Lease): Promise<Payload> {
    let renewing = false;
    const timer = setInterval(async () => {
      if (renewing) return;
      renewing = true;
      await this.#put(lease.renewal()).catch((error) => this.#fail(error));
      renewing = false;
    }, lease.renewalMs);
    this.#running++;
    try {
      return lease.success(await this.#handler(lease.job));
    } catch (error) {
      return lease.failure(error);
    } finally {
      clearInterval(timer);
      this.#running--;
      this.#busyAt = performance.now();
    }
  }

  async #report(lease: Lease, report: Payload): Promise<void> {
    const refusal = await this.#put(report);
    if (refusal !== undefined) await this.#put(lease.error(`the report was refused: ${refusal}`));
  }

  /** Resolves with why the cluster did not take it. */
  async #put(report: Payload): Promise<string | undefined> {
    for (; ; await sleep(PAUSE_MS)) {
      const writer = await this.#results.ready();
      try {
        const told = await writer.put(report);
        return told.outcome === "completed" ? undefined : told.reason;
      } catch (error) {
        if (!(error instanceof TidelockError)) throw error;
        if (isBehindRejection(error)) continue;
        if (error.code === "BAD_REQUEST" || error.code === "TOO_LARGE") return error.message;
        // Under the next name, it could be put a second time.
        if (error instanceof OutcomeErasedError) return undefined;
      }
    }
  }
}
