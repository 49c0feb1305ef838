import { Enrolment } from "./enrolment.js";
import { TidelockError } from "./errors.js";
import type { ClusterSettings, SessionSettings } from "./options.js";
import { closeAll, Partitions } from "./partitions.js";
import { portIn, Routing } from "./routing.js";
import { Servers } from "./servers.js";
import { Session, wrongDirection } from "./session.js";
import { type Epoch, Numbering, PartitionedError } from "./wire.js";

/** The sessions that share sockets to one cluster. */
export class Connection {
  readonly #servers: Servers;
  readonly #sessions = new Set<Session>();
  #closed = false;

  constructor(settings: ClusterSettings) {
    this.#servers = new Servers(settings);
  }

  /** With several partitions it waits for none, so that one which is down holds up no other. */
  async open(port: string, settings: SessionSettings, puts: boolean): Promise<Partitions> {
    const whole = this.#start(port, settings, puts);
    await whole.opened();
    if (!(whole.failure instanceof PartitionedError)) {
      whole.requireOpen();
      if (settings.partitions?.some((index) => index !== whole.window.partition)) {
        await whole.close();
        throw new TidelockError("BAD_REQUEST", `${port} is not divided into partitions`);
      }
      const isTold = puts && (settings.resume || settings.replaysAt(port));
      const noReplay = isTold ? whyNoReplay(whole.atOpen?.numbering, port, settings) : undefined;
      if (noReplay && settings.startingAt) {
        await whole.close();
        throw noReplay;
      }
      return new Partitions(port, settings, [whole], undefined, puts, noReplay);
    }
    const { partitioning } = whole.failure;
    if (Boolean(partitioning.isPutPort) !== puts) throw wrongDirection(port, puts);
    const noReplay = whyNoReplay(partitioning.numbering, port, settings);
    if (noReplay && settings.startingAt) throw noReplay;
    const routing = new Routing(port, partitioning);
    const indexes = chosenIndexes(port, routing, settings, puts);
    const several = indexes.length > 1;
    const enrolment = several && !(puts || settings.forgetOnClose) ? new Enrolment(indexes) : undefined;
    const sessions = indexes.map((index) =>
      this.#start(portIn(port, index), settings, puts, partitioning.epoch ?? 0, several, enrolment),
    );
    const partitions = new Partitions(port, settings, sessions, routing, puts, noReplay);
    await partitions.single?.opened();
    partitions.single?.requireOpen();
    return partitions;
  }

  async close(): Promise<void> {
    this.#closed = true;
    try {
      await closeAll([...this.#sessions].filter((session) => !session.failure));
    } finally {
      this.#servers.close();
    }
  }

  #start(
    port: string,
    settings: SessionSettings,
    puts: boolean,
    epoch: Epoch = 0,
    patient = false,
    enrolment?: Enrolment,
  ): Session {
    if (this.#closed) throw new TidelockError("CLOSED", "the connection is closed");
    // An earlier opening may have been given up. If it went on, it could reach the cluster last, and end this one.
    for (const earlier of this.#sessions) {
      if (earlier.port === port && !earlier.atOpen && settings.mayEnd(earlier.settings)) {
        earlier.end(new TidelockError("SUPERSEDED", `${settings.client} has opened ${port} again`));
      }
    }
    const session = new Session(this.#servers, port, settings, puts, epoch, patient, enrolment);
    session.onEnd = (error) => this.#onEnd(session, error);
    if (!session.failure) this.#sessions.add(session);
    return session;
  }

  /** A name has one user. So once another has taken it over anywhere, this one must not take it back elsewhere. */
  #onEnd(session: Session, error: TidelockError): void {
    this.#sessions.delete(session);
    if (error.code !== "SUPERSEDED" || !session.atOpen) return;
    for (const other of this.#sessions) {
      if (other.settings === session.settings && !other.atOpen) other.end(error);
    }
  }
}

/** Why the writer's numbers do not tell which records were put, if they do not. */
function whyNoReplay(numbering: unknown, port: string, { client }: SessionSettings): TidelockError | undefined {
  if (!numbering) return undefined;
  if (numbering === Numbering.UNTOLD) {
    const doubt = `a partition of ${port} could not say whether ${client} has put under another count or key`;
    return new TidelockError("UNREACHABLE", `${doubt}. Open the writer again`);
  }
  const cause = `${client} has put to ${port} under another count of partitions or another key`;
  const advice = "Put the rest under a new name";
  return new TidelockError("REPARTITIONED", `${cause}, so its numbers do not tell which records were put. ${advice}`);
}

function chosenIndexes(port: string, routing: Routing, settings: SessionSettings, puts: boolean): readonly number[] {
  const chosen = settings.partitions ?? Array.from({ length: routing.count }, (_, index) => index);
  const missing = chosen.find((index) => index >= routing.count);
  if (missing !== undefined) {
    throw new TidelockError("NOT_FOUND", `${port} has the partitions 0 to ${routing.count - 1}, and no ${missing}`);
  }
  if (!(puts && routing.byWriter)) return chosen;
  const own = routing.ofKey(settings.client);
  if (chosen.includes(own)) return [own];
  throw new TidelockError("WRONG_PARTITION", `the puts of ${settings.client} belong to partition ${own}`);
}
