// Carries out the suite's commands with the TypeScript client. See ../driver.py.

import assert from "node:assert";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import type { Caller, Outcome, Reader, SessionOptions, Taken, Tidelock, Writer } from "tidelock";
import { connect, NoReplyError, Payload, TidelockError } from "tidelock";

type Value = { json: string } | { hex: string };

interface Command extends SessionOptions {
  do: string;
  cluster: string;
  authority: string;
  token: string;
  tokenFile?: string;
  connectTimeoutMs: number;
  session: string;
  kind: "writer" | "reader";
  port: string;
  ask: string;
  reply: string;
  value: Value;
  values: Value[];
  to: "oldest" | "newest" | number;
  where?: string;
  seq: number;
  count: number;
  timeoutMs?: number;
}

let cluster: Tidelock | undefined;
const sessions = new Map<string, Writer | Reader>();
const callers = new Map<string, Caller>();
const started: Promise<object>[] = [];

const writer = (command: Command): Writer => sessions.get(command.session) as Writer;
const reader = (command: Command): Reader => sessions.get(command.session) as Reader;

function toValue(value: Value): unknown {
  return "hex" in value ? Buffer.from(value.hex, "hex") : Payload.json(value.json);
}

function describe(outcome: Outcome | Taken): object {
  const partition = outcome.partition || undefined;
  if (outcome.outcome !== "completed") return { ...outcome, partition };
  const described = { outcome: outcome.outcome, seq: outcome.seq, partition, step: outcome.stepId };
  if (!("item" in outcome)) return described;
  const { item } = outcome;
  return {
    ...described,
    value: item.opaque ? { hex: Buffer.from(item.bytes).toString("hex") } : { json: item.text() },
  };
}

function failure(error: unknown): object {
  if (error instanceof RangeError) return { error: "ARGUMENT", message: error.message };
  if (error instanceof NoReplyError) return { error: "NO_REPLY", message: error.message };
  if (error instanceof TidelockError) return { error: error.code, message: error.message };
  throw error;
}

async function iterate(command: Command, handle: (taken: Taken) => void): Promise<void> {
  const source = reader(command);
  let left = command.count;
  for await (const taken of source) {
    handle(taken);
    source.acknowledge(taken);
    if (--left === 0) return;
  }
}

const commands: Record<string, (command: Command) => unknown> = {
  async connect(command) {
    // What an earlier test left unsaved is no concern of this one.
    await cluster?.close().catch(failure);
    const { tokenFile } = command;
    const token = tokenFile === undefined ? command.token : () => readFileSync(tokenFile, "utf8");
    cluster = connect({ ...command, addresses: command.cluster, token });
  },
  async seek(command) {
    assert(cluster);
    const positions = await cluster.seek(command.port, command.client ?? "", command.to, command);
    return positions.map(({ offset }) => ({ offset }));
  },
  async forget(command) {
    return { known: await cluster?.forget(command.port, command.client ?? "") };
  },
  async open(command) {
    assert(cluster);
    const session = await cluster[command.kind](command.port, command);
    sessions.set(command.session, session);
    if (session.partitionIndexes.length > 1) return { client: session.client };
    const { client, nextSeq, doneAtOpen, nextSeqAtOpen } = session;
    return { client, nextSeq, doneAtOpen, nextSeqAtOpen };
  },
  openEach({ port, client, partitions = [] }) {
    const open = async (index: number) =>
      (await cluster?.reader(port, { client, partitions: [index] }))?.partitionIndexes;
    return Promise.all(partitions.map(open));
  },
  async caller({ session, ask, reply, client = "" }) {
    assert(cluster);
    callers.set(session, await cluster.caller(ask, reply, client));
  },
  ask(command) {
    const reply = (callers.get(command.session) as Caller).call(toValue(command.value), command);
    started.push(reply.then((item) => ({ reply: item.text() }), failure));
  },
  put: async (command) => describe(await writer(command).put(toValue(command.value), command)),
  take: async (command) => describe(await reader(command).take(command)),
  where: (command) => ({ partition: writer(command).partitionOf(toValue(command.value)) }),
  async fetch(command) {
    const taken = await reader(command).take(command);
    if (taken.outcome === "completed") reader(command).acknowledge(taken);
    return describe(taken);
  },
  repeat: async (command) => describe(await writer(command).repeat(command.seq, command)),
  kept: async (command) => (await writer(command).keptOutcomes()).map(describe),
  submit(command) {
    for (const value of command.values) started.push(writer(command).put(toValue(value)).then(describe, failure));
  },
  enqueue(command) {
    started.push(writer(command).put(toValue(command.value)).then(describe, failure));
  },
  takes(command) {
    for (let left = command.count; left > 0; left--)
      started.push(reader(command).take(command).then(describe, failure));
  },
  outcomes: () => Promise.all(started.splice(0)),
  async consume(command) {
    const described: object[] = [];
    await iterate(command, (taken) => described.push(describe(taken)));
    return described;
  },
  acknowledge: (command) => reader(command).acknowledge(command.seq),
  cancel: (command) => writer(command).cancel(),
  save: (command) => reader(command).saveDone(),
  receipt: async (command) => ({ saved: await reader(command).receipt() }),
  close: (command) => reader(command).close(),
  async flood(command) {
    const target = writer(command);
    const values = command.values.map(toValue);
    for (let count = 1; count < command.count; count++) {
      if (target.room === 0) await target.ready();
      void target.put(values[count % values.length]);
    }
    assert.equal((await target.put(values[0])).outcome, "completed");
  },
  drain(command) {
    const known = command.values.map((value) => (toValue(value) as Payload).bytes);
    return iterate(command, (taken) => assert(known.some((bytes) => Buffer.compare(taken.item.bytes, bytes) === 0)));
  },
  clock: () => ({ cpuSeconds: (process.cpuUsage().user + process.cpuUsage().system) / 1e6 }),
};

for await (const line of createInterface({ input: process.stdin })) {
  const command: Command = JSON.parse(line);
  const run = commands[command.do];
  assert(run, `no command ${command.do}`);
  const reply = await Promise.resolve(command).then(run).catch(failure);
  console.log(JSON.stringify(reply ?? {}));
}
await cluster?.close();
