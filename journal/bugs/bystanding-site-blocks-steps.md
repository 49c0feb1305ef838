# A site that a step did not touch held it up

**Since then:** The script passes, also with `--rival`. [One case](../cut-off-rival.md) is a known issue.

**Found by** an independent model tester of steps across cuts (`faults/progress/bystanding_site_blocks_steps.py`).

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

**A second attempt** left such a step to the child before planning it, by withholding its ends for a claim's time. Simulated for 5 s at a round trip of 20 ms, with
one writer, a reader at c, and a reader at a that keeps four takes open:

| A step wholly behind a child | Cuts survived, of 8 | Items for a's reader | Its longest gap |
|---|---|---|---|
| Is decided above, as now | 0 | 320 | 138 ms |
| Is left once, and then decided above | 6 | 172 | 212 ms |
| Is always left | 8 | 76 | 2,088 ms |

Neither was kept. The writer's port changes hands at every turn, and the child, which cannot see a's reader, passes it meanwhile. The last would also starve a step that passes
through a's wires. No rule can have all of it: one writer's steps commit in order, so if they alternate between two deciders, each waits a message for the one before.
A fix that keeps the order and the rate must move the root to the fragment that all these steps share, while they run. That was not tried.

**Test.** `DoubtTest.aShardThatAStepDoesNotTouchNeverHoldsItUp`. Three of its eight moments fail without the fix. `aShardThatHasHadItsOwnStepHandsTheOthersBack` fails without `Handback`.
`aShardThatKeepsHavingStepsDecidesNoOthers` was expected to fail.
