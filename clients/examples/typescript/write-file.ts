// write-file PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { connect, type Outcome, Payload } from "tidelock";

const [port, path] = process.argv.slice(2);
if (!port || !path) throw new Error("usage: write-file PORT FILE");
const content = readFileSync(path);
const text = new TextDecoder("utf-8", { fatal: true }).decode(content);
const lines = text.split("\n").filter((line) => line.trim() !== "");

function report(line: number, put: Outcome): void {
  if (put.outcome === "refused") console.error(`line ${line} was refused: ${put.reason}`);
}

const cluster = connect();
// The name stands for this very content, so the lines that it has put cannot be those of another file.
const writer = await cluster.writer(port, { client: `file-${createHash("sha256").update(content).digest("hex")}` });
// A partition's nth line is always its seq n, so the cluster knows where to go on. A port without partitions has one.
const sent = new Map<number, number>();
for (const index of writer.partitionIndexes) sent.set(index, (await writer.partition(index)).nextSeq - 1);
console.error(`earlier runs sent ${[...sent.values()].reduce((a, b) => a + b)} of ${lines.length} lines`);
const puts: Promise<void>[] = [];
for (const [place, value] of lines.map(Payload.json).entries()) {
  const index = writer.partitionOf(value);
  const left = sent.get(index) ?? 0;
  // A timeout would use up a number without its line.
  if (left > 0) sent.set(index, left - 1);
  else puts.push(writer.put(value).then((put) => report(place + 1, put)));
}
await Promise.all(puts);
await cluster.close();
