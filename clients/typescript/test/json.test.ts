import assert from "node:assert/strict";
import { test } from "node:test";
import { Payload } from "tidelock";
// The package does not export it.
import { toJson } from "../node_modules/tidelock/dist/json.js";

class Bay {
  row = 3;
  describe(): string {
    return `row ${this.row}`;
  }
}

class Secret {
  readonly #row = 3;
  row(): number {
    return this.#row;
  }
}

class Measured extends Bay {
  get depth(): number {
    return 4;
  }
}

test("what JSON would drop or alter is refused, at any depth", () => {
  const altered: unknown[] = [
    ...[Number.NaN, Number.NEGATIVE_INFINITY, undefined, () => 1, Symbol("a"), 1n, Object(Number.NaN)],
    ...[new Map([[1, 2]]), new Set([1]), /a/, new Error("a"), Promise.resolve(1), new Date(Number.NaN)],
    ...[Buffer.from("a"), new Float64Array(1), new ArrayBuffer(1), new Array(1), Object.assign([1], { a: 2 })],
    ...[{ [Symbol("a")]: 1 }, new Secret(), new Measured(), Object.create({ a: 1 }), { toJSON: () => Number.NaN }],
    Payload.json("1"),
  ];
  for (const value of altered) {
    for (const wrapped of [value, [value], { deep: [{ value }] }]) assert.throws(() => toJson(wrapped), TypeError);
  }
  assert.throws(() => toJson({ depth: Number.NaN }), /cannot hold NaN, found at 'depth'/);
});

test("all else travels whole", () => {
  const plain = { a: [-0, 0, 1.5e300, null, true, "\ud800⚓"], "": {} };
  assert.deepEqual(JSON.parse(toJson(plain)), plain);
  assert.equal(toJson([new Bay(), new Date(0), Object.create(null)]), '[{"row":3},"1970-01-01T00:00:00.000Z",{}]');
});

test("a text that UTF-8 cannot hold is refused", () => {
  assert.throws(() => Payload.json('"\ud800"'), /surrogate/);
});

test("an integer that a number would round is not parsed", () => {
  for (const text of ["9007199254740993", '{"id": [-12345678901234567890]}', "9".repeat(400)]) {
    assert.throws(() => Payload.json(text).parse(), RangeError);
  }
  for (const text of ["9007199254740992", "123456789012345680000", '"9007199254740993"', "0.12345678901234567891"]) {
    assert.deepEqual(Payload.json(text).parse(), JSON.parse(text));
  }
});
