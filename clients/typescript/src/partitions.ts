import { setTimeout as sleep } from "node:timers/promises";
import { TidelockError } from "./errors.js";
import { Gathering } from "./gathering.js";
import type { SessionSettings } from "./options.js";
import type { Routing } from "./routing.js";
import type { Session } from "./session.js";
import type { Outcome, Payload } from "./values.js";
import { CANCELLED } from "./window.js";

/** The sessions of one writer or reader, one for each partition. A port without any counts as its own partition 0. */
export class Partitions {
  readonly single: Session | undefined;
  readonly gathering: Gathering | undefined;
  readonly #byIndex: Map<number, Session>;
  readonly #watchers: (() => void)[] = [];

  constructor(
    readonly port: string,
    readonly settings: SessionSettings,
    readonly sessions: readonly Session[],
    readonly routing: Routing | undefined,
    puts: boolean,
    private readonly noReplay: TidelockError | undefined,
  ) {
    this.single = sessions.length === 1 ? sessions[0] : undefined;
    this.gathering = puts || this.single ? undefined : new Gathering(port, sessions, !settings.forgetOnClose);
    this.#byIndex = new Map(sessions.map((session) => [session.window.partition, session]));
    for (const session of this.single ? [] : sessions) {
      const gather = session.onProgress;
      session.onProgress = () => {
        gather?.();
        for (const watcher of this.#watchers.splice(0)) watcher();
      };
    }
  }

  /** For whatever goes by a bare seq. */
  only(): Session {
    if (this.single) return this.single;
    const advice = "Use partition(index), and give acknowledge or repeat the outcome in place of its seq";
    throw new RangeError(`${this.port} has partitions, and each has its own numbers. ${advice}`);
  }

  /** For the numbers by which a writer could replay its input. */
  numbered(): Session {
    if (this.noReplay) throw this.noReplay;
    return this.only();
  }

  get(index: number): Session {
    const session = this.#byIndex.get(index);
    if (!session) throw new TidelockError("WRONG_PARTITION", `this session on ${this.port} has no partition ${index}`);
    return session;
  }

  locate(operation: Outcome | number): [Session, number] {
    return typeof operation === "number" ? [this.only(), operation] : [this.get(operation.partition), operation.seq];
  }

  /** Whether each put's value picks its partition. */
  get goesByValue(): boolean {
    return this.routing !== undefined && !this.routing.byWriter;
  }

  indexOf(payload: Payload): number {
    return this.routing && this.goesByValue ? this.routing.ofPut(payload) : this.only().window.partition;
  }

  /** Waits for it to open, for as long as a connection may take. It goes on opening if that fails. */
  async one(index: number): Promise<Partitions> {
    const session = this.get(index);
    if (!session.atOpen) {
      await Promise.race([session.opened(), sleep(session.servers.settings.connectTimeoutMs, 0, { ref: false })]);
      if (!session.atOpen) throw session.whyNotOpen() ?? session.unreachable();
    }
    return new Partitions(session.port, this.settings, [session], undefined, false, this.noReplay);
  }

  /** Resolves after the next answers, acknowledgement or end at any of them. */
  changed(): Promise<void> {
    return this.single?.changed() ?? new Promise((resolve) => this.#watchers.push(resolve));
  }

  cancel(): void {
    this.gathering?.endAll(CANCELLED);
    for (const session of this.sessions) session.cancel();
  }

  /** A partition that is down holds up a writer's if it has puts, and a reader's for the connect timeout. */
  async receipt(): Promise<boolean> {
    const { gathering, sessions } = this;
    const each = sessions.map(async (session) => {
      if (!session.atOpen) await session.opened();
      gathering?.placeTakes();
      return session.receipt();
    });
    const all = Promise.all(each.filter((_, place) => gathering || (sessions[place] as Session).unsettled() > 0));
    all.catch(() => {});
    // One that saves no requests speaks for all.
    if (!(await Promise.race(each))) return false;
    const patienceMs = (sessions[0] as Session).servers.settings.connectTimeoutMs;
    const saved = await (gathering ? Promise.race([all, sleep(patienceMs, [true], { ref: false })]) : all);
    return !saved.includes(false);
  }
}

/** Fails with the first error, once all have ended. */
export async function closeAll(sessions: readonly Session[]): Promise<void> {
  const closing = sessions.map((session) => session.close());
  await Promise.allSettled(closing);
  await Promise.all(closing);
}
