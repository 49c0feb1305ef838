// Puts three orders, works them off, and prints the partition at which each arrives in the log.
import { connect } from "tidelock";

const cluster = connect();
await cluster.seek("shop/topic", "audit", "newest");
await cluster.worker("shop/work", "shop/result", (job) => job.value, { concurrency: 6 });
const writer = await cluster.writer("shop/in");
const reader = await cluster.reader("shop/topic", { client: "audit" });
for (const id of ["a", "b", "f"]) {
  await writer.put({ id });
  const taken = await reader.take();
  console.log(taken.partition, taken.item.text());
  reader.acknowledge(taken);
}
await cluster.close();
