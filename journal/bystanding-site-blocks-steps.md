# A site that a step did not touch held it up

**Found by** an independent model tester of steps across cuts (`faults/bystanding_site_blocks_steps.py`).

**How it showed.** Items went from site b to site c. When site a was cut off, with an idle port that cannot fail over, they stopped until the cut healed.

**Cause.** The region's tree was breadth-first. b and c shared a wire but were both children of a, so only a saw their steps, and it decided them. The reader's
takes stayed in doubt with it.

**Fix.** A fragment adopts the path that is first in dictionary order, which makes the tree depth-first (Collin and Dolev, 1994). In such a tree every wire
joins a fragment to one above it, so the highest fragment of a step sees all of it, and decides it before it offers anything. A fragment in doubt also asks a
coordinator that the mended tree has put below it.

**Rejected on paper.**
- Ranking `durability: site` fragments last. It fails when all are such, or when a shard loses two copies.
- Letting the root hand each decision to a participant. A round is void if the one before it fails, and rounds with different deciders cannot know that.
- Letting participants settle a round among themselves. The coordinator may have given it up, for a lease or a room, although all voted for it.

**Cost.** None where the fragments form a tree. Where they form a cycle the tree is deeper: a ring of n is a path of n, and a step across the wire that closes it went the long way, [until it got a shortcut](far-bystander-slows-near-steps.md).

That was not enough, and the script still failed. a made claims for ends that both lay behind b, and after each race with b that it lost. It no longer does. And after one step of its own, a kept deciding a steady stream from b to c for ever, since its rounds held the ports without a break. It now leaves
such ends alone for a moment after half a second (`Handback`), which pauses the stream once.

**What is left.** A higher fragment still decides a lower one's steps while it claims, reserves or gathers their ends, and until it hands them back. It cannot simply refuse
them: a step that looks the same may pass through its wires, and then nobody else sees it. If it is cut off then and cannot fail over, that step's clients wait for it. Other clients go on: see
[doubt-blocks-other-clients](doubt-blocks-other-clients.md).

**Test.** `DoubtTest.aShardThatAStepDoesNotTouchNeverHoldsItUp`. Three of its eight moments fail without the fix. `aShardThatHasHadItsOwnStepHandsTheOthersBack` fails without `Handback`.
`aShardThatKeepsHavingStepsDecidesNoOthers` is expected to fail.
