import { TidelockError } from "./errors.js";
import { type ClusterOptions, ClusterSettings, type SessionOptions, SessionSettings } from "./options.js";
import { Reader, Writer } from "./ports.js";
import { Servers } from "./servers.js";
import { Session } from "./session.js";
import { type Handler, MAX_CONCURRENCY, Reopening, Worker, type WorkerOptions } from "./worker.js";

/** Describes a cluster; nothing is dialled yet. */
export function connect(options: ClusterOptions = {}): Tidelock {
  return new Tidelock(options);
}

/** A connection to a cluster. It dials servers as its sessions need them. */
export class Tidelock {
  readonly #servers: Servers;
  readonly #workers = new Set<Worker>();
  #sessions: Session[] = [];
  #closed = false;

  constructor(options: ClusterOptions) {
    this.#servers = new Servers(new ClusterSettings(options));
  }

  /** Opens CONNECTOR/PORT for puts. */
  async writer(port: string, options: SessionOptions = {}): Promise<Writer> {
    return new Writer(await this.#open(port, new SessionSettings(options), true));
  }

  /** Opens CONNECTOR/PORT for takes. Without a `client`, a crash strands the items that it had not handled. */
  async reader(port: string, options: SessionOptions = {}): Promise<Reader> {
    return new Reader(await this.#open(port, new SessionSettings(options), false));
  }

  /** Starts a worker on the `work` and `result` ports of a `jobs` buffer. It needs no name. */
  async worker<Value = unknown>(
    work: string,
    result: string,
    handler: Handler<Value>,
    { concurrency = 1 }: WorkerOptions = {},
  ): Promise<Worker> {
    if (!(Number.isInteger(concurrency) && concurrency >= 1 && concurrency <= MAX_CONCURRENCY)) {
      throw new RangeError(`the concurrency must be from 1 to ${MAX_CONCURRENCY}, not ${concurrency}`);
    }
    if (typeof handler !== "function") throw new TypeError("the handler must be a function");
    const open = (port: string, puts: boolean): Promise<Session> =>
      this.#open(port, new SessionSettings({}, true), puts);
    const writer = await Reopening.open(async () => new Writer(await open(result, true)));
    try {
      const reader = await Reopening.open(async () => new Reader(await open(work, false)));
      const worker = new Worker(reader, writer, handler as Handler, concurrency);
      this.#workers.add(worker);
      worker.onEnd = () => this.#workers.delete(worker);
      return worker;
    } catch (error) {
      await writer.close();
      throw error;
    }
  }

  /** Closes every worker, then every session that is still open, and then the sockets. */
  async close(): Promise<void> {
    if (this.#workers.size > 0) await Promise.all([...this.#workers].map((worker) => worker.close()));
    this.#closed = true;
    const closing = this.#sessions.filter((session) => !session.failure).map((session) => session.close());
    await Promise.allSettled(closing);
    this.#servers.close();
    await Promise.all(closing);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  async #open(port: string, settings: SessionSettings, puts: boolean): Promise<Session> {
    if (this.#closed) throw new TidelockError("CLOSED", "the connection is closed");
    // An earlier opening may have been given up. If it went on, it could reach the cluster last, and end this one.
    for (const earlier of this.#sessions) {
      const sameName = earlier.port === port && earlier.settings.client === settings.client;
      if (sameName && settings.resume && earlier.settings.resume && !earlier.atOpen) {
        earlier.end(new TidelockError("SUPERSEDED", `${settings.client} has opened ${port} again`));
      }
    }
    const session = new Session(this.#servers, port, settings, puts);
    this.#sessions = [...this.#sessions.filter((other) => !other.failure), session];
    while (!session.atOpen && !session.failure) await session.changed();
    session.requireOpen();
    return session;
  }
}
