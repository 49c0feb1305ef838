// write-file PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { connect, Payload } from "tidelock";

const [port, path] = process.argv.slice(2);
if (!port || !path) throw new Error("usage: write-file PORT FILE");
const content = readFileSync(path);
const text = new TextDecoder("utf-8", { fatal: true }).decode(content);
const lines = text.split("\n").filter((line) => line.trim() !== "");

const cluster = connect();
// The name stands for this very content, so the lines that it has put cannot be those of another file.
const writer = await cluster.writer(port, { client: `file-${createHash("sha256").update(content).digest("hex")}` });
console.error(`earlier runs sent ${writer.nextSeq - 1} of ${lines.length} lines`);
// Line n is always seq n, so the cluster knows where to go on. A timeout would use up a number without its line.
const puts = lines.slice(writer.nextSeq - 1).map((line) => writer.put(Payload.json(line)));
for (const put of await Promise.all(puts)) {
  if (put.outcome === "refused") console.error(`line ${put.seq} was refused: ${put.reason}`);
}
await cluster.close();
