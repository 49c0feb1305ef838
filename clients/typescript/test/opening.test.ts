import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { connect } from "tidelock";

test("an opening ends the unfinished openings of its name, and no others", async () => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server, "listening");
  const cluster = connect({ addresses: `127.0.0.1:${(server.address() as AddressInfo).port}` });
  const openings = ["customs", "audit", "customs"].map((client) =>
    cluster.reader("q/out", { client }).catch((error) => error.code),
  );
  await cluster.close();
  server.close();
  assert.deepEqual(await Promise.all(openings), ["SUPERSEDED", "CLOSED", "CLOSED"]);
});
