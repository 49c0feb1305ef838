# A rival that is cut off

**Problem.** Items flow from a writer at B to a reader at C, and a reader at A competes for them. While it does, A [holds](loans.md#the-rules-as-built) the writer's port and decides all its steps, also those from B to C.
If A is then cut off and cannot fail over, that writer and that reader wait until it is back. Other clients of both ports go on. `DoubtTest.aShardThatKeepsHavingStepsDecidesNoOthers` shows it, and is expected to fail.

## What safety forces

Take a step that gives B's put to A's take. Some message is the last that A needs before it answers its reader. Cut the link when B has sent that.

- In one run it has arrived, and A's reader has the item.
- In the other it is lost, and A's take times out, or has been cancelled.

B and C receive the same in both. If they give the item to C, the first run has it twice. If they acknowledge the put, the second has lost it. So the put waits, and with it the writer's later ones, which must keep their order.
The only way out is for B to decide, so that A's take is the one that waits. That protects B from losing A only by exposing A to losing B.

The same two runs hold for a step from B to C that A decides. In the first A has committed it, and has then given the writer's next item to its own reader. In the second A has given it up, and given that very item to its reader,
in a round of which B hears later or never. If B has voted for no such round, though, the second run cannot have happened. Safety then rests only on the rule that the coordinator's log is the truth.

## What it does not

So the wait of C's reader is not forced. It follows from the design, and the bug stays open.

| Way out | What is known |
|---|---|
| A always leaves such steps to B. | [Built before loans](bugs/bystanding-site-blocks-steps.md). It survived every cut, but A's reader fell from 320 items to 76, and was passed by younger takes. |
| B and C finish a round for which both have voted. | A may abort any round until it has logged it, and tells neither before it plans anew. It would have to ask them first, and a round would have to name those that it depends on. Not built. |
| The root moves to the fragment that all these steps share. | Not built. It does not help where no fragment is in all of them. |

No second model has checked this page.
