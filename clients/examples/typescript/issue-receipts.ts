// issue-receipts FROM TO: takes each item and puts one receipt for it, however often it is killed and run.

import { connect, Payload, TidelockError } from "tidelock";

const [source, target] = process.argv.slice(2);
if (!source || !target) throw new Error("usage: issue-receipts FROM TO");

// Take n is answered by put n, so the service needs no storage of its own. It sets no timeouts and never closes its
// sessions, since a refused take would use up a number on one side only.
const cluster = connect();
let writer = await cluster.writer(target, { client: "receipts" });
const reader = await cluster.reader(source, { client: "receipts", window: 16 });
if (writer.nextSeq <= reader.doneAtOpen || writer.nextSeq > reader.nextSeqAtOpen) {
  // One side was collected, erased or deployed anew, so a receipt's number no longer says which item it answers.
  throw new Error("the takes and puts of 'receipts' are out of step: collect its items, and go on under a new name");
}
for await (const taken of reader) {
  if (taken.seq >= writer.nextSeq) {
    const { bytes, opaque } = taken.item;
    const field = opaque ? "forBase64" : "for";
    const item = opaque ? `"${Buffer.from(bytes).toString("base64")}"` : taken.item.text();
    const receipt = `{"receipt": ${taken.seq}, "${field}": ${item}}`;
    const put = await writer.put(Payload.json(receipt)).catch(async (error: unknown) => {
      if (!(error instanceof TidelockError && ["TOO_LARGE", "BAD_REQUEST"].includes(error.code))) throw error;
      // The item is too large or too deep to be quoted. That has ended the writer, and left the number free.
      writer = await cluster.writer(target, { client: "receipts" });
      if (writer.nextSeq !== taken.seq) throw error;
      return writer.put({ receipt: taken.seq });
    });
    if (put.outcome !== "completed") console.error(`no receipt for ${item}: ${put.reason}`);
  }
  reader.acknowledge(taken.seq);
}
