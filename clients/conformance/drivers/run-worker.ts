/** run-worker WORK RESULT CONCURRENCY: the worker of ../test_workers.py. */

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, type Job, Payload, RetryLater, TidelockError } from "tidelock";

interface Orders {
  awaits?: string;
  lastAwaits?: string;
  hogsMs?: number;
  kills?: boolean;
  unprintable?: boolean;
  failures?: number;
  retryMs?: number;
  letters?: number;
  text?: string;
}

async function handle({ attempt, value, signal }: Job<Orders>): Promise<unknown> {
  console.log("started");
  const awaited = (attempt === 3 ? value.lastAwaits : undefined) ?? value.awaits ?? "/";
  while (!(existsSync(awaited) || signal.aborted)) await sleep(10);
  if (signal.aborted) console.log("cancelled");
  if (value.hogsMs) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, value.hogsMs);
  if (value.kills) process.kill(process.pid, "SIGKILL");
  if (value.unprintable) throw Object.assign(new Error(), { toString: null });
  if (attempt <= (value.failures ?? 0)) {
    const message = `attempt "${attempt}" på kaj`;
    throw value.retryMs === undefined ? new Error(message) : new RetryLater(message, value.retryMs);
  }
  if (value.letters !== undefined) return "x".repeat(value.letters);
  return value.text === undefined ? attempt : Payload.json(value.text);
}

const [work = "", result = "", concurrency] = process.argv.slice(2);
const { TOKEN_BY_FUNCTION } = process.env;
const cluster = connect({ token: TOKEN_BY_FUNCTION ? () => TOKEN_BY_FUNCTION : undefined });
try {
  const worker = await cluster.worker(work, result, handle, { concurrency: Number(concurrency) });
  process.stdin.on("end", () => cluster.close()).resume();
  await worker.wait();
} catch (error) {
  if (!(error instanceof TidelockError)) throw error;
  console.log(`${error.code}: ${error.message}`);
  process.stdin.destroy();
  await cluster.close();
}
