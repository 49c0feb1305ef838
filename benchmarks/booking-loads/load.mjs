// The TypeScript library's client of benchmarks/booking, which says what it does: load.mjs REQUESTS RATE
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "tidelock";

const requests = readFileSync(process.argv[2], "utf8").trim().split("\n").map((line) => JSON.parse(line));
const rate = Number(process.argv[3]);
const cluster = connect();
const pools = await Promise.all([1, 2, 3].map((pool) => cluster.writer(`booking/add[${pool}]`)));
const ask = await cluster.writer("booking/ask");
const reader = await cluster.reader("booking/booked", { client: "reader" });
const start = performance.now();

void (async () => {
  for (let sent = 0; sent < requests.length; await sleep(1)) {
    for (const due = Math.min(((performance.now() - start) * rate) / 1000, requests.length); sent < due; sent++) {
      await ask.ready();
      void ask.put(requests[sent]);
    }
  }
})();
const lines = [];
for await (const taken of reader) {
  lines.push(`${Math.round((performance.now() - start) * 1000)} ${taken.item.text()}`);
  const [, ...resources] = taken.item.parse();
  resources.forEach((resource, pool) => void pools[pool].put({ ...resource, use: resource.use + 1 }));
  reader.acknowledge(taken);
  if (lines.length === requests.length) break;
}
process.stdout.write(`${lines.join("\n")}\n`, () => process.exit(0));
