import assert from "node:assert/strict";
import { it } from "node:test";
import { activityOf } from "../../src/main/resources/console/activity.js";

/**
 * A router from `in` to `left` and `right`, a sync from each to a port, and two fused fifos from `in` to `late`.
 * @param {Record<string, number>} flowed by kind and name
 * @returns {Description}
 */
function routed(flowed) {
  /** @type {(is: string, inputs: number[], outputs: number[], capacity?: number) => Channel} */
  const channel = (is, inputs, outputs, capacity) => ({ primitive: { is, capacity }, inputs, outputs, origin: "" });
  return {
    name: "routed",
    nodes: [],
    unreachable: [],
    settings: {},
    ifVersion: "1",
    connector: {
      nodes: ["in", "left", "right", "a", "b", "between", "late"],
      ports: [
        { name: "in", node: 0, operation: "PUT" },
        { name: "a", node: 3, operation: "TAKE" },
        { name: "b", node: 4, operation: "TAKE" },
      ],
      channels: [
        channel("Router", [0], [1, 2]),
        channel("Sync", [1], [3]),
        channel("Sync", [2], [4]),
        channel("Fifo", [0], [5], 2),
        channel("Fifo", [5], [6], 2),
      ],
    },
    ends: ["put in", "take a", "take b", "push in->late", "pop in->late"].map((key) => {
      const [kind, name] = key.split(" ");
      const counts = { flowed: flowed[key] ?? 0, node: -1, refused: 0, waiting: kind === "pop" ? 3 : 0, capacity: 4 };
      return { kind, name, ...counts, lastRefusal: null, fullness: null };
    }),
  };
}

it("only the branch that delivered counts as flowing", () => {
  const earlier = activityOf(routed({ "take b": 9 }), undefined, 1);
  const later = activityOf(routed({ "put in": 4, "take a": 4, "take b": 9, "push in->late": 4 }), earlier, 2);
  assert.deepEqual([...earlier.flowing], [0, 0, 0, 0, 0]);
  assert.deepEqual([...later.flowing], [1, 1, 0, 1, 1]);
  assert.equal(later.ends.get("put in")?.perSecond, 2);
});

it("the items of fused fifos stand at the far end", () => {
  assert.deepEqual([...activityOf(routed({}), undefined, 1).fill], [0, 0, 0, 1, 2]);
});
