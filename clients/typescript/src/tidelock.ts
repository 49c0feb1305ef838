import { Caller, type CallerOptions } from "./caller.js";
import { Connection } from "./connection.js";
import { type ClusterOptions, ClusterSettings, type SessionOptions, SessionSettings } from "./options.js";
import { Reader, Writer } from "./ports.js";
import { forget, type Position, type SeekOptions, type SeekTarget, seek } from "./subscribers.js";
import { type Handler, MAX_CONCURRENCY, type Worker, type WorkerOptions, Workers } from "./worker.js";

/** Describes a cluster; nothing is dialled yet. */
export function connect(options: ClusterOptions = {}): Tidelock {
  return new Tidelock(options);
}

/** A connection to a cluster. It dials servers as its sessions need them. */
export class Tidelock {
  readonly #connection: Connection;
  readonly #workers: Workers;

  constructor(options: ClusterOptions) {
    const settings = new ClusterSettings(options);
    this.#connection = new Connection(settings);
    this.#workers = new Workers(settings);
  }

  /** Opens CONNECTOR/PORT for puts. */
  async writer(port: string, options: SessionOptions = {}): Promise<Writer> {
    return new Writer(await this.#connection.open(port, new SessionSettings(options), true));
  }

  /** Opens CONNECTOR/PORT for takes. Without a `client`, a crash strands the items that it had not handled. */
  async reader(port: string, options: SessionOptions = {}): Promise<Reader> {
    return new Reader(await this.#connection.open(port, new SessionSettings(options), false));
  }

  /** Opens a port behind a `stamp` and the `out` of a `mailbox`. Opening the name ends its earlier caller. */
  async caller(ask: string, reply: string, client: string, options: CallerOptions = {}): Promise<Caller> {
    const settings = new SessionSettings({ client });
    settings.renumbers = true;
    const writer = new Writer(await this.#connection.open(ask, settings, true));
    try {
      // Another connector's partitions have nothing to do with the writer's.
      const staysHome = writer.partitionCount > 1 && ask.split("/")[0] === reply.split("/")[0];
      const partitions = staysHome ? writer.partitionIndexes : undefined;
      return new Caller(writer, await this.reader(reply, { client, partitions }), options);
    } catch (error) {
      await writer.close();
      throw error;
    }
  }

  /**
   * Sets the cursor and the filter of a subscriber at a log's port, in each partition. It ends the name's sessions and
   * drops what they had not acknowledged, so its next reader begins with the item that was sought. It fails with `GONE`
   * if that is no longer kept. A refusal changes nothing. If a fault leaves the seek half done, it fails with
   * `UNREACHABLE` and names the partitions that have moved.
   */
  seek(port: string, client: string, to: SeekTarget, options: SeekOptions = {}): Promise<Position[]> {
    return seek(this.#connection, port, client, to, options);
  }

  /**
   * Erases a reader's name, with the items that it has not acknowledged. A log then keeps nothing more for it. Resolves
   * with false if the port did not know the name.
   */
  forget(port: string, client: string): Promise<boolean> {
    return forget(this.#connection, port, client);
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
    return this.#workers.start(work, result, handler as Handler, concurrency);
  }

  /** Closes every worker, then every session that is still open, and then the sockets. */
  async close(): Promise<void> {
    const closingWorkers = this.#workers.close();
    if (!this.#workers.isEmpty) await closingWorkers;
    await this.#connection.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}
