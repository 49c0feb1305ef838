/** Moves and ends the subscribers of logs, in each partition. */

import type { Connection } from "./connection.js";
import { TidelockError } from "./errors.js";
import { SessionSettings } from "./options.js";
import { closeAll, type Partitions } from "./partitions.js";
import type { Session } from "./session.js";
import { toNumber } from "./wire.js";

/** "oldest", "newest" for the next item to come, an offset, or a time for the first item at or after it. */
export type SeekTarget = "oldest" | "newest" | number | Date;

export interface SeekOptions {
  /** CEL over `value`, the item as it was put. The subscriber gets only the items that pass, until its next seek. */
  where?: string | undefined;
}

/** Where a seek has put a subscriber in one partition. */
export interface Position {
  readonly partition: number;
  readonly offset: number;
  readonly nextSeq: number;
}

export async function seek(
  connection: Connection,
  port: string,
  client: string,
  target: SeekTarget,
  { where = "" }: SeekOptions,
): Promise<Position[]> {
  const settings = new SessionSettings({ client });
  settings.seek = { to: target instanceof Date ? target.toISOString() : String(target), where, acknowledge: true };
  const partitions = await connection.open(port, settings, false);
  const results = await Promise.allSettled(partitions.sessions.map((session) => positionOf(partitions, session)));
  await closeAll(partitions.sessions);
  const moved = results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
  const failures: TidelockError[] = results.flatMap((result) => (result.status === "rejected" ? [result.reason] : []));
  const [cause] = failures;
  if (!cause) return moved;
  if (!moved.length && (results.length === 1 || failures.every(({ code }) => code !== "UNREACHABLE"))) throw cause;
  // The server has tried the seek at all partitions, so only a fault or a race gets here.
  const done = `the partitions [${moved.map(({ partition }) => partition).join(", ")}] of ${port} have moved`;
  const advice = `and the others may not have. Seek again. The cause: ${cause.message}`;
  throw new TidelockError("UNREACHABLE", `the seek is half done: ${done}, ${advice}`);
}

async function positionOf(partitions: Partitions, session: Session): Promise<Position> {
  await partitions.one(session.window.partition);
  const { atOpen, window } = session;
  if (!(atOpen && Object.hasOwn(atOpen, "offset"))) {
    throw new TidelockError("BAD_REQUEST", "a seek needs servers of release 0.6.0");
  }
  return { partition: window.partition, offset: toNumber(atOpen.offset), nextSeq: toNumber(atOpen.nextSeq) };
}

export async function forget(connection: Connection, port: string, client: string): Promise<boolean> {
  const settings = new SessionSettings({ client });
  settings.forgetOnClose = true;
  const sessions = await visit(connection, port, settings);
  if (sessions.some((session) => session.failure?.code !== "FORGOTTEN")) {
    throw new TidelockError("UNREACHABLE", `${client} may not have been erased from ${port}`);
  }
  return sessions.some(({ atOpen }) => toNumber(atOpen?.nextSeq) > 1 || (atOpen?.subscribes && !atOpen.isStranger));
}

/** Opens a session at each partition, and closes it. */
async function visit(connection: Connection, port: string, settings: SessionSettings): Promise<readonly Session[]> {
  const partitions = await connection.open(port, settings, false);
  try {
    for (const session of partitions.sessions) await partitions.one(session.window.partition);
    return partitions.sessions;
  } finally {
    await closeAll(partitions.sessions);
  }
}
