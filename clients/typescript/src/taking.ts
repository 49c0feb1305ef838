import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isBehindRejection } from "./answers.js";
import type { Connection } from "./connection.js";
import { OutcomeErasedError, TidelockError } from "./errors.js";
import { Lease } from "./lease.js";
import { SessionSettings } from "./options.js";
import { Reader, Writer } from "./ports.js";
import type { Payload, Taken } from "./values.js";
import { GRACE_MS } from "./window.js";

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
  /** Resolves with whether their program has a function for tokens, once that has given another. */
  renewToken(): Promise<boolean>;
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
 * It has a take for each idle handler. Each job's task has it handled while it renews the lease, and reports. A worker
 * keeps nothing that matters: the buffer gives a job again if no report comes, and ignores a second. So a take is
 * acknowledged at once, and a session that ends is replaced.
 *
 * A job whose lease ran out may have killed its worker, so it runs by itself, and only then is its attempt confirmed.
 * Meanwhile the worker takes nothing, and holds the other jobs that it has got. It also holds, and renews, those that
 * partitions give in surplus. Whatever waits for one partition holds up only that partition's jobs.
 */
export class Taking {
  readonly #work: Reopening<Reader>;
  readonly #results: Reopening<Writer>;
  readonly #handlers: Handlers;
  readonly #closing = new AbortController();
  readonly #running = new Set<Promise<Payload>>();
  readonly #concurrency: number;
  readonly #tasks = new Set<Promise<void>>();
  /** By partition, the jobs between their takes and the answers to their reports. */
  readonly #unfinished = new Map<number, number>();
  readonly #awaitingHandlers: (() => void)[] = [];
  #prepared: Reader | undefined;
  #takes = 0;
  /** The jobs that have a handler, or wait for one. */
  #held = 0;
  #failure: unknown;
  #busyAt = 0;
  #lapsed = 0;
  /** Resolves when the latest lapsed job is over. */
  #lapsedDone: Promise<unknown> = Promise.resolve();

  private constructor(work: Reopening<Reader>, results: Reopening<Writer>, concurrency: number, handlers: Handlers) {
    this.#work = work;
    this.#results = results;
    this.#concurrency = concurrency;
    this.#handlers = handlers;
  }

  static async open(
    connection: Connection,
    work: string,
    result: string,
    concurrency: number,
    handlers: Handlers,
  ): Promise<Taking> {
    const openOnce = (port: string, puts: boolean) => connection.open(port, new SessionSettings({}, true), puts);
    // A token that has expired while the program was busy says nothing of the next.
    const open = (port: string, puts: boolean) =>
      openOnce(port, puts).catch(async (error) => {
        const isStale = error instanceof TidelockError && error.code === "UNAUTHENTICATED";
        if (!(isStale && (await handlers.renewToken()))) throw error;
        return openOnce(port, puts);
      });
    const writer = await Reopening.open(async () => new Writer(await open(result, true)));
    try {
      const reader = await Reopening.open(async () => new Reader(await open(work, false)));
      return new Taking(reader, writer, concurrency, handlers);
    } catch (error) {
      await writer.close();
      throw error;
    }
  }

  close(): void {
    this.#closing.abort();
  }

  /** Resolves once it has been closed, and rejects if it stopped by itself. */
  async run(onStart: () => void): Promise<void> {
    const closing = once(this.#closing.signal, "abort");
    this.#topUp();
    await this.#awaitReceipt();
    onStart();
    await closing;
    this.#work.port.cancel();
    this.#busyAt = performance.now();
    while (this.#tasks.size > 0 && (this.#running.size > 0 || performance.now() < this.#busyAt + CLOSE_MS)) {
      await Promise.race([Promise.all(this.#tasks), sleep(10 * PAUSE_MS)]);
    }
    await Promise.all([this.#work.close(), this.#results.close()]);
    if (this.#failure) throw this.#failure;
  }

  /** Of its first takes, for as long as an opening may take. They tell of any error themselves. */
  async #awaitReceipt(): Promise<void> {
    const reader = this.#work.port;
    const patienceMs = reader.partitions.sessions[0]?.servers.settings.connectTimeoutMs;
    await Promise.race([reader.receipt().catch(() => {}), sleep(patienceMs, 0, { ref: false })]);
  }

  #spawn(work: Promise<void>): void {
    const task = work
      .catch((error) => this.#fail(error))
      .then(() => {
        this.#tasks.delete(task);
        this.#topUp();
      });
    this.#tasks.add(task);
  }

  #fail(error: unknown): void {
    if (!this.#closing.signal.aborted) this.#failure = error;
    this.#closing.abort();
  }

  #topUp(): void {
    if (this.#closing.signal.aborted || this.#lapsed > 0) return;
    const { gathering, single } = this.#work.port.partitions;
    const idle = this.#concurrency - this.#held;
    const room = gathering ? idle : Math.min(idle, this.#roomAt(single?.window.partition ?? 0));
    for (let wanted = room - this.#takes; wanted > 0; wanted--) {
      this.#takes++;
      this.#spawn(this.#take().finally(() => this.#takes--));
    }
  }

  /** Each handler's last report may be on its way during its next job. More would pile up while their leases run out. */
  #roomAt(partition: number): number {
    return 2 * this.#concurrency - (this.#unfinished.get(partition) ?? 0);
  }

  async #take(): Promise<void> {
    const reader = this.#work.port;
    if (!reader.isOpen) return void (await this.#work.ready());
    if (this.#prepared !== reader) {
      this.#prepared = reader;
      reader.partitions.gathering?.serveWorker(
        (taken) => this.#spawn(this.#serve(reader, taken)),
        (partition) => this.#roomAt(partition),
      );
    }
    const taken = await reader.take().catch(() => sleep(PAUSE_MS, undefined));
    if (taken?.outcome === "completed") this.#spawn(this.#serve(reader, taken));
  }

  async #serve(reader: Reader, taken: Taken): Promise<void> {
    const lease = Lease.of(taken.item);
    if (!lease) {
      const advice = `To get back what was taken, run: tidelock collect ${reader.port} --client ${reader.client}`;
      throw new TidelockError("BAD_REQUEST", `${reader.port} is not the work of a jobs buffer. ${advice}`);
    }
    reader.acknowledge(taken);
    const { partition } = taken;
    this.#held++;
    this.#unfinished.set(partition, (this.#unfinished.get(partition) ?? 0) + 1);
    const report = await this.#handle(lease).finally(() => this.#held--);
    this.#topUp();
    if (report) await this.#report(lease, report);
    const wasFull = this.#roomAt(partition) <= this.#concurrency;
    this.#unfinished.set(partition, (this.#unfinished.get(partition) ?? 0) - 1);
    if (wasFull) this.#work.port.partitions.gathering?.placeTakes();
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
      if (lease.lapsed) return await this.#handleLapsed(lease);
      while (this.#lapsed > 0 || this.#running.size >= this.#concurrency) {
        await (this.#lapsed > 0
          ? this.#lapsedDone
          : new Promise<void>((resolve) => this.#awaitingHandlers.push(resolve)));
      }
      return await this.#attempt(lease);
    } finally {
      clearInterval(timer);
    }
  }

  /** A worker that closes leaves the job to others, which costs it no try until it is confirmed. */
  async #handleLapsed(lease: Lease): Promise<Payload | undefined> {
    let confirming: Promise<true> | undefined;
    const report = await this.#alone(async () => {
      await this.#handlers.hear();
      if (this.#closing.signal.aborted) return undefined;
      confirming = this.#extend(lease, lease.confirmation()).then(() => true);
      const late = this.#work.port.partitions.gathering ? [sleep(GRACE_MS, false, { ref: false })] : [];
      return (await Promise.race([confirming, ...late])) ? this.#attempt(lease) : undefined;
    });
    if (report || !confirming) return report;
    // It stands aside until its partition answers.
    this.#held--;
    this.#topUp();
    await confirming.finally(() => this.#held++);
    return this.#alone(() => this.#attempt(lease));
  }

  #alone<Result>(work: () => Promise<Result>): Promise<Result> {
    if (this.#lapsed++ === 0) this.#work.port.cancel();
    const over = this.#lapsedDone
      .then(() => Promise.all(this.#running))
      .then(work)
      .finally(() => this.#lapsed--);
    this.#lapsedDone = over.catch(() => {});
    return over;
  }

  async #attempt(lease: Lease): Promise<Payload> {
    const report = this.#handlers.attempt(lease);
    this.#running.add(report);
    await report;
    this.#running.delete(report);
    for (const wake of this.#awaitingHandlers.splice(0)) wake();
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
