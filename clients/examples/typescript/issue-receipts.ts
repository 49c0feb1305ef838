// issue-receipts FROM TO: takes each item and puts one receipt for it, however often it is killed and run.

import { connect } from "tidelock";

const [source, target] = process.argv.slice(2);
if (!source || !target) throw new Error("usage: issue-receipts FROM TO");

// Take n is answered by put n, so the service needs no storage of its own. It sets no timeouts and never closes its
// sessions, since a refused take would use up a number on one side only.
const cluster = connect();
const writer = await cluster.writer(target, { client: "receipts" });
const reader = await cluster.reader(source, { client: "receipts", window: 16 });
for await (const taken of reader) {
  if (taken.seq >= writer.nextSeq) {
    const put = await writer.put({ receipt: taken.seq, for: taken.item.parse() });
    if (put.outcome !== "completed") console.error(`no receipt for ${taken.item.text()}: ${put.reason}`);
  }
  reader.acknowledge(taken.seq);
}
