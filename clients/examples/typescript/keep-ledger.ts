// keep-ledger PORT LEDGER: appends each item to a file exactly once, however often it is killed and run.

import { open } from "node:fs/promises";
import { connect } from "tidelock";

const [port, path] = process.argv.slice(2);
if (!port || !path) throw new Error("usage: keep-ledger PORT LEDGER");

// Each line is SEQ, with @PARTITION unless that is 0, a tab and the item. A crash may have torn the last one.
// One character is one byte here.
const ledger = await open(path, "a+");
const saved = await ledger.readFile();
await ledger.truncate(saved.lastIndexOf("\n") + 1);
const lines = saved.toString("latin1").split("\n").slice(0, -1);
const savedLines = new Set(lines);
const lastSeqs = new Map(lines.map((line) => [Number(/^\d+@(\d+)/.exec(line)?.[1] ?? 0), Number.parseInt(line, 10)]));

const reader = await connect().reader(port, { client: "ledger" });
for (const [index, seq] of lastSeqs) {
  // If that partition is down, the check of each item below will do.
  const partition = await reader.partition(index).catch(() => undefined);
  if (partition && seq >= partition.nextSeqAtOpen) {
    throw new Error(`${path} is ahead of the cluster, whose numbers have begun anew: start a new ledger`);
  }
}
for (;;) {
  const taken = await reader.take();
  if (taken.outcome !== "completed") {
    // A subscriber's filter has failed on an item, say.
    console.error(taken.reason);
    continue;
  }
  const number = taken.partition === 0 ? taken.seq : `${taken.seq}@${taken.partition}`;
  const line = `${number}\t${Buffer.from(taken.item.bytes).toString("latin1").replaceAll("\n", " ")}`;
  // An item that was saved but not yet acknowledged comes again, with the same seq.
  if (taken.seq > (lastSeqs.get(taken.partition) ?? 0)) {
    // The seq and the item's effect are saved in one write. With a database, use one transaction.
    await ledger.appendFile(`${line}\n`, "latin1");
    await ledger.sync();
  } else if (!savedLines.has(line)) {
    throw new Error(`${path} does not have the item of seq ${number}: start a new ledger`);
  }
  reader.acknowledge(taken);
}
