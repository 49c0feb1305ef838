// What the client decides by itself. The conformance suite covers all that needs a cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, Payload } from "tidelock";

test("a payload reads only its own part of a larger buffer", () => {
  const payload = new Payload(new TextEncoder().encode('xx{"port":"Århus"}yy').subarray(2, -2), false);
  assert.deepEqual(payload.parse(), { port: "Århus" });
});

test("addresses are checked before anything is dialled", () => {
  for (const addresses of ["", "harbour", ":7400", "harbour:99999", "http://harbour:7400"]) {
    assert.throws(() => connect({ addresses }), /HOST:PORT/);
  }
  assert.doesNotThrow(() => connect({ addresses: " localhost:7400, [::1]:7400," }));
});

test("a token may end in a newline, as its file does, but may not hold one", () => {
  assert.doesNotThrow(() => connect({ token: "abc\r\n" }));
  assert.throws(() => connect({ token: "abc\ndef" }), /the token has/);
});

test("a closed connection opens nothing", async () => {
  const cluster = connect();
  await cluster.close();
  await assert.rejects(cluster.writer("queue/in"), { name: "TidelockError", code: "CLOSED" });
});
