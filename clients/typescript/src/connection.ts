import { TidelockError } from "./errors.js";
import type { ClusterSettings, SessionSettings } from "./options.js";
import { Servers } from "./servers.js";
import { Session } from "./session.js";

/** The sessions that share sockets to one cluster. */
export class Connection {
  readonly #servers: Servers;
  #sessions: Session[] = [];
  #closed = false;

  constructor(settings: ClusterSettings) {
    this.#servers = new Servers(settings);
  }

  async open(port: string, settings: SessionSettings, puts: boolean): Promise<Session> {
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

  async close(): Promise<void> {
    this.#closed = true;
    const closing = this.#sessions.filter((session) => !session.failure).map((session) => session.close());
    await Promise.allSettled(closing);
    this.#servers.close();
    await Promise.all(closing);
  }
}
