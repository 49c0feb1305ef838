import assert from "node:assert/strict";
import { test } from "node:test";
// The package does not export it.
import { Pacer } from "../node_modules/tidelock/dist/pacer.js";

test("a server's advice lengthens the gap to at most half of the wait", () => {
  const pacer = new Pacer();
  const gapMs = (seq: number, waitMs: number, advisedMs: number) => {
    pacer.sent(seq, 0);
    pacer.completed(seq - 1, 99, waitMs / 2);
    pacer.completed(seq, advisedMs, waitMs);
    return pacer.waitMs(0);
  };
  assert.deepEqual([gapMs(1, 60, 15), gapMs(2, 24, 15), gapMs(3, 60, 0)], [15, 12, 2]);
});
