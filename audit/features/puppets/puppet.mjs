// Puts and takes through the TypeScript library, as features/libraries.py tells it.
import { createInterface } from "node:readline";
import { connect } from "../../../clients/typescript/dist/index.js";

const cluster = connect();
const sessions = new Map();

/** @param {string[]} command */
async function obey([number, verb, port, client, ...rest]) {
  const name = `${port} ${client}`;
  while (!sessions.has(name)) {
    try {
      sessions.set(name, await (verb === "put" ? cluster.writer(port, { client }) : cluster.reader(port, { client })));
    } catch (error) {
      if (error.code !== "UNREACHABLE") throw error;
    }
  }
  const session = sessions.get(name);
  let outcomes = [];
  if (verb === "close") {
    sessions.delete(name);
    await session.close().catch(console.error); // In an outage, `done` may not be saved.
  } else if (verb === "put") {
    outcomes = await Promise.all(rest.map((text) => session.put(JSON.parse(text))));
  } else {
    outcomes = await Promise.all(Array.from({ length: Number(rest[0]) }, () => session.take({ timeoutMs: 1000 })));
  }
  for (const each of outcomes.filter(({ outcome }) => outcome !== "unknown")) {
    const taken = verb === "take" && each.outcome === "completed";
    const text = taken ? each.item.text() : each.reason;
    console.log([number, each.outcome, each.partition, each.seq, each.stepId, text].join("\t"));
    if (taken) session.acknowledge(each);
  }
  console.log(`${number}\tend`);
}

for await (const line of createInterface({ input: process.stdin })) obey(line.split("\t"));
