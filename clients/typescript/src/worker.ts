import { existsSync } from "node:fs";
import { MessageChannel, type MessagePort, Worker as Thread } from "node:worker_threads";
import { TidelockError } from "./errors.js";
import { type KeeperSettings, keep, type News, type Order } from "./keeper.js";
import type { KeeperData } from "./keeper-thread.js";
import { type Job, Lease } from "./lease.js";
import type { ClusterSettings } from "./options.js";
import { Payload } from "./values.js";

export const MAX_CONCURRENCY = 8_192;

/** Does one job, and returns or resolves with its result. Whatever it throws fails this attempt. */
export type Handler<Value = unknown> = (job: Job<Value>) => unknown;

export interface WorkerOptions {
  /** How many handlers may run at once. Default: 1. */
  concurrency?: number | undefined;
}

/** Runs a handler on the jobs of a `jobs` buffer, until it is closed. It keeps the process running. */
export class Worker {
  readonly #ended: Promise<void>;
  readonly #close: () => void;

  /** @internal */
  constructor(ended: Promise<void>, close: () => void) {
    this.#ended = ended;
    this.#close = close;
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
    this.#close();
    await Promise.allSettled([this.#ended]);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}

interface Member {
  readonly handler: Handler;
  readonly opening: Promise<Worker>;
  onStart: () => void;
  onEnd: (failure?: TidelockError) => void;
}

/**
 * A connection's workers. They run the handlers, and leave all else to a keeper, which lasts as long as any of them.
 * @internal
 */
export class Workers {
  readonly #members = new Map<number, Member>();
  /** By their tickets. */
  readonly #running = new Map<string, Lease>();
  #keeper: MessagePort | undefined;
  #started = 0;
  #closed = false;

  constructor(private readonly settings: ClusterSettings) {}

  start(work: string, result: string, handler: Handler, concurrency: number): Promise<Worker> {
    if (this.#closed) throw new TidelockError("CLOSED", "the connection is closed");
    this.#keeper ??= startKeeper(this.settings, (error) => this.#lose(error)).on("message", (news) => this.#hear(news));
    const worker = this.#started++;
    const opening = settleable<Worker>();
    const member: Member = {
      handler,
      opening: opening.promise,
      onEnd: opening.reject,
      onStart: () => {
        const ending = settleable<void>();
        member.onEnd = (failure) => (failure ? ending.reject(failure) : ending.resolve());
        opening.resolve(new Worker(ending.promise, () => this.#order({ kind: "close", worker })));
      },
    };
    this.#members.set(worker, member);
    this.#order({ kind: "start", worker, work, result, concurrency });
    return opening.promise;
  }

  async close(): Promise<void> {
    this.#closed = true;
    await Promise.allSettled([...this.#members.values()].map(async ({ opening }) => (await opening).close()));
  }

  get isEmpty(): boolean {
    return this.#members.size === 0;
  }

  #order(order: Order): void {
    this.#keeper?.postMessage(order);
  }

  async #hear(news: News): Promise<void> {
    if (news.kind === "warning") return process.emitWarning(news.message, news.name);
    if (news.kind === "token") return this.#giveToken(news.question);
    const member = this.#members.get(news.worker);
    if (news.kind === "started") {
      member?.onStart();
    } else if (news.kind === "ended") {
      this.#end(news.worker, news.failure && new TidelockError(news.failure.code, news.failure.message));
    } else if (news.kind === "cancelled") {
      this.#running.get(news.ticket)?.cancelling.abort();
    } else if (member) {
      const keeper = this.#keeper;
      const lease = news.item === undefined ? undefined : Lease.of(Payload.json(news.item));
      if (lease) this.#running.set(lease.job.ticket, lease);
      const text = lease ? (await attempt(member.handler, lease)).text() : "";
      if (lease) this.#running.delete(lease.job.ticket);
      keeper?.postMessage({ kind: "answer", question: news.question, text } satisfies Order);
    }
  }

  #giveToken(question: number): void {
    try {
      this.#order({ kind: "answer", question, text: this.settings.fetchToken() });
    } catch (error) {
      const message = error instanceof TidelockError ? error.message : "the token supplier failed";
      this.#order({ kind: "no token", question, message });
    }
  }

  #end(worker: number, failure: TidelockError | undefined): void {
    this.#members.get(worker)?.onEnd(failure);
    this.#members.delete(worker);
    if (this.isEmpty) {
      this.#keeper?.close();
      this.#keeper = undefined;
    }
  }

  #lose(cause: unknown): void {
    const failure = new TidelockError("INTERNAL", `the thread that renews the leases has failed: ${cause}`);
    for (const worker of [...this.#members.keys()]) this.#end(worker, failure);
  }
}

async function attempt(handler: Handler, lease: Lease): Promise<Payload> {
  try {
    return lease.success(await handler(lease.job));
  } catch (error) {
    return lease.failure(error);
  }
}

/** A bundler may have left the thread's file out. The keeper then shares the program's loop. */
function startKeeper(cluster: ClusterSettings, onError: (error: unknown) => void): MessagePort {
  const { port1: keeper, port2: program } = new MessageChannel();
  const { addresses, authorityPem, connectTimeoutMs } = cluster;
  const token = typeof cluster.token === "string" ? cluster.token : undefined;
  const settings: KeeperSettings = { addresses, authorityPem, token, connectTimeoutMs };
  const file = import.meta.url && new URL("./keeper-thread.js", import.meta.url);
  if (file && existsSync(file)) {
    const workerData: KeeperData = { program, settings };
    new Thread(file, { workerData, transferList: [program], execArgv: ["--no-warnings"] }).on("error", onError).unref();
  } else {
    keep(program, settings);
  }
  return keeper;
}

function settleable<T>(): { promise: Promise<T>; resolve: (value: T) => void; reject: (error: unknown) => void } {
  let resolve: (value: T) => void = () => {};
  let reject: (error: unknown) => void = () => {};
  const promise = new Promise<T>((onValue, onError) => {
    [resolve, reject] = [onValue, onError];
  });
  return { promise, resolve, reject };
}
