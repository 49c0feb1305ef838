# In a ring, a step waited for a site that it did not touch

**Since then:** `aStepAlongTwoWiresWaitsForNoOther` passes, since rings are [meshes](../meshes.md). The detour in a ring that cannot be one is a [known issue](../../README.md#known-issues).

**Found by** an independent model tester who tried to break [the fix for bystanding sites](bystanding-site-blocks-steps.md) (`faults/progress/far_bystander_slows_near_steps.py`).

**How it showed.** Three sites send to each other. A put between two that are 2 ms apart took 354 ms if the third was 80 ms away, against 67 to 104 ms with 0.2.0.

**Cause.** The depth-first tree of a ring is a path. The offer, the share, the vote and the decision of a step across the closing wire all went the long way.

**Fix.** A fragment repeats its offers to each neighbour above its parent (`Shortcuts`). That neighbour plans on the mirror with the shorter route, and its
rounds take that route. A shortcut only leaves fragments out, so it brings in no new bystander. The put now takes 24 ms, also while the third site is paused.

A higher fragment may now hear of a request before its child does, and would decide the child's steps, which is the bug that the depth-first tree ended. So it
keeps the child's mirror too, and leaves a step that lies wholly behind the child until that mirror shows the same.

That alone starved the child in 2 of 2,550 further seeds of `StarvationTest`. The root left it the older step, and then reached the shared end first with a younger one of its own.
An end now also counts as held while the child's offer says that a fragment in between has a round for it. A third seed then showed that all of the step's ends
must be left, not only those of which the child has yet to hear.

**Rejected on paper.**
- Sending only rounds over the direct wire. The offer alone takes 80 ms, and news of a short run could overtake offers.
- Ordering the tree by measured round trips. It would change with the network, and would not help against a pause or with equal distances.

**Cost.** None where the fragments form a tree. A fragment with k wires to higher ones sends its offers k times, and each receiver keeps a second mirror.
When a shortcut comes up, its lower end offers everything afresh, which aborts the rounds that still wait for its vote. After a step that a fragment in between
has decided, the next at the same port waits until that one has said so.

**What is left.** A coordinator has one route to each fragment, and it only leads down the tree. In a ring of four or more, a step that crosses the closing wire and
goes on beyond it takes the long way to its last fragment. With 0.2.0 such steps existed too, on the side opposite the root. Ending it needs a route
for each step, or a link between any two of a region's shards, where the design has only neighbours talk.

**Tests.** `RingTest.theOthersMayBeFarOrSilent` fails without the shortcuts, and `aFarPairDecidesItsOwnSteps` without the child's first try. `aShortcutStarvesNoStepOfTheChild` has the three seeds.
`aStepAlongTwoWiresWaitsForNoOther` was expected to fail.
