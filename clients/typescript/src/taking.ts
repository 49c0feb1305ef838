import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isBehindRejection } from "./answers.js";
import type { Connection } from "./connection.js";
import { OutcomeErasedError, TidelockError } from "./errors.js";
import { Lease } from "./lease.js";
import { SessionSettings } from "./options.js";
import { Reader, Writer } from "./ports.js";
import type { Payload } from "./values.js";

const CLOSE_MS = 5_000;
const PAUSE_MS = 25;
/** Why the renewal of a cancelled job is refused. */
const CANCELLED = "cancelled";

/** Those of one worker. They run elsewhere. */
export interface Handlers {
  /** Runs one, and resolves with the report of what it returned or threw. */
  attempt(lease: Lease): Promise<Payload>;
  /** Resolves once they have shown that they could begin one. */
  hear(): Promise<unknown>;
  /** Lets the lease's handler know, if that runs. */
  tellCancelled(lease: Lease): void;
}

/** Its other partitions still answer what they have. */
async function retire(failed: Reader | Writer): Promise<void> {
  while (failed.outstanding > 0) await sleep(PAUSE_MS);
  await failed.close();
}

/** A session on one port, which is replaced under a new name when it ends. */
class Reopening<Port extends Reader | Writer> {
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
      const failed = this.port;
      this.port = await this.open();
      void retire(failed);
      if (this.#closed) await this.port.close();
    } catch (error) {
      if (!(error instanceof TidelockError && ["UNREACHABLE", "TOO_MANY"].includes(error.code))) throw error;
    }
    this.#next = undefined;
  }
}

/**
 * Takes the jobs of a `jobs` buffer for one worker's handlers.
 *
 * Each of `concurrency` loops takes a job, has it handled while it renews the lease, and reports. A worker keeps nothing
 * that matters: the buffer gives a job again if no report comes, and ignores a second. So a take is acknowledged at once,
 * and a session that ends is replaced.
 *
 * A job whose lease ran out may have killed its worker, so it runs by itself, and only then is its attempt confirmed.
 * Meanwhile the worker takes nothing, and holds the other jobs that it has got.
 */
export class Taking {
  readonly #work: Reopening<Reader>;
  readonly #results: Reopening<Writer>;
  readonly #handlers: Handlers;
  readonly #closing = new AbortController();
  readonly #running = new Set<Promise<Payload>>();
  #failure: unknown;
  #busyAt = 0;
  #lapsed = 0;
  /** Resolves when the latest lapsed job is over. */
  #lapsedDone: Promise<unknown> = Promise.resolve();

  private constructor(work: Reopening<Reader>, results: Reopening<Writer>, handlers: Handlers) {
    this.#work = work;
    this.#results = results;
    this.#handlers = handlers;
  }

  static async open(connection: Connection, work: string, result: string, handlers: Handlers): Promise<Taking> {
    const open = (port: string, puts: boolean) => connection.open(port, new SessionSettings({}, true), puts);
    const writer = await Reopening.open(async () => new Writer(await open(result, true)));
    try {
      return new Taking(await Reopening.open(async () => new Reader(await open(work, false))), writer, handlers);
    } catch (error) {
      await writer.close();
      throw error;
    }
  }

  close(): void {
    this.#closing.abort();
  }

  /** Resolves once it has been closed, and rejects if it stopped by itself. */
  async run(concurrency: number): Promise<void> {
    const closing = once(this.#closing.signal, "abort");
    const finished = Promise.all(Array.from({ length: concurrency }, () => this.#serve()));
    await closing;
    this.#work.port.cancel();
    this.#busyAt = performance.now();
    while (this.#running.size > 0 || performance.now() < this.#busyAt + CLOSE_MS) {
      if (await Promise.race([finished, sleep(10 * PAUSE_MS)])) break;
    }
    await Promise.all([this.#work.close(), this.#results.close()]);
    if (this.#failure) throw this.#failure;
  }

  /** One report may be on its way during the next job. More would pile up while their leases run out. */
  async #serve(): Promise<void> {
    let report: Promise<void> | undefined;
    try {
      for (let lease = await this.#take(); lease; lease = await this.#take()) {
        const outcome = await this.#handle(lease);
        if (!outcome) break;
        const earlier = report;
        report = this.#report(lease, outcome).catch((error) => this.#fail(error));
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
      if (this.#lapsed > 0) {
        await this.#lapsedDone;
        continue;
      }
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
      reader.acknowledge(taken);
      return lease;
    }
    return undefined;
  }

  async #handle(lease: Lease): Promise<Payload | undefined> {
    let renewing = false;
    const timer = setInterval(async () => {
      if (renewing || lease.job.signal.aborted) return;
      renewing = true;
      await this.#extend(lease, lease.renewal()).catch((error) => this.#fail(error));
      renewing = false;
    }, lease.renewalMs);
    try {
      if (lease.lapsed) return await this.#queueLapsed(lease);
      while (this.#lapsed > 0) await this.#lapsedDone;
      return await this.#attempt(lease);
    } finally {
      clearInterval(timer);
    }
  }

  #queueLapsed(lease: Lease): Promise<Payload | undefined> {
    if (this.#lapsed++ === 0) this.#work.port.cancel();
    const over = this.#lapsedDone.then(() => this.#attemptAlone(lease)).finally(() => this.#lapsed--);
    this.#lapsedDone = over.catch(() => {});
    return over;
  }

  /** A worker that closes leaves the job to others, which costs it no try. */
  async #attemptAlone(lease: Lease): Promise<Payload | undefined> {
    await Promise.all(this.#running);
    await this.#handlers.hear();
    if (this.#closing.signal.aborted) return undefined;
    await this.#extend(lease, lease.confirmation());
    return this.#attempt(lease);
  }

  async #attempt(lease: Lease): Promise<Payload> {
    const report = this.#handlers.attempt(lease);
    this.#running.add(report);
    await report;
    this.#running.delete(report);
    this.#busyAt = performance.now();
    return report;
  }

  async #extend(lease: Lease, extension: Payload): Promise<void> {
    if ((await this.#put(extension)) !== CANCELLED) return;
    lease.cancelling.abort();
    this.#handlers.tellCancelled(lease);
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
