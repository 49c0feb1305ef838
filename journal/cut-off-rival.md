# A rival that is cut off

**Problem.** Items flow from a writer at B to a reader at C, and a reader at A competes for them. While it does, A [holds](../docs/internals/loans.md) the writer's port and decides all its steps, also those from B to C.
If A is then cut off and cannot fail over, that writer and that reader wait until it is back. Other clients of both ports go on. `DoubtTest.aShardThatKeepsHavingStepsDecidesNoOthers` shows it, and is expected to fail. It [no longer happens](#what-was-tried) in most regions with `durability: site`.

## What safety forces

Take a step that gives B's put to A's take. Some message is the last that A needs before it answers its reader. Cut the link when B has sent that.

- In one run it has arrived, and A's reader has the item.
- In the other it is lost, and A's take times out, or has been cancelled.

B and C receive the same in both. If they give the item to C, the first run has it twice. If they acknowledge the put, the second has lost it. So the put waits, and with it the writer's later ones, which must keep their order.
The only way out is for B to decide, so that A's take is the one that waits. That protects B from losing A only by exposing A to losing B.

A step from B to C is caught too if it follows such a step of the same writer. Its put cannot complete before the earlier one. If B has voted for a third, again to A, C's take cannot be freed either: A may have committed all three.

## What it does not

B and C could safely finish any other step between them for which both have voted, and they need not vote behind a step of A's. So the wait of C's reader is not forced. It follows from the design, and the bug stays open.

| Way out | What is known |
|---|---|
| A always leaves such steps to B. | [Built before loans](bugs/bystanding-site-blocks-steps.md). It survived every cut, but A's reader fell from 320 items to 76, and was passed by younger takes. |
| B and C finish a round for which both have voted. | A may abort any round until it has logged it, and tells neither before it plans anew. It would have to ask them first, and a round would have to name those that it depends on. [Modelled, and its price measured](#what-was-tried). |
| The root moves to the fragment that all these steps share. | [Tried with a fixed root](choice-of-root.md). It ends this wait, and makes another pair wait instead. |

## What was tried

[`peers-finish.pml`](attempts/peers-finish.pml) models the new commit protocol, with two rounds and A cut off at any moment. Spin finds no error in its 10,614 states, and finds one without either rule:

| Rule | Without it |
|---|---|
| A gives a round between B and C up only when one of them has refused it. | A aborts what they commit. |
| B does not vote for such a round while a step of A's own is in doubt before it. | C's reader still waits for A. |

So the protocol is sound, but the stream must stop for each of A's steps. [That rule alone](attempts/not-behind-own-step.patch) was built to learn its price, and the rest was not.
The figures are from `Lockstep`, with round trips of 40 ms, 32 puts open, and four takes at A.

| Design | Items a second for C, and for A | Of 12 cuts, C's reader goes on after |
|---|---|--:|
| A tree | 205, 30 | 8 |
| A tree with the second rule | 21, 45 | 2, since the protocol is missing |
| **A [mesh](meshes.md)** | 361, 45 | 12 |

In a mesh each step is decided at the home of its source, so no fragment decides one in which it has no part. That needs no new commit protocol.
A region with `durability: site` is now made a mesh if any fragment could decide for others. A root with copies at several sites was the other way to narrow the bug, but a fragment below the root can hold an end too.

**The bug remains** where the region cannot be a mesh, or has over five rivals for an end. It also remains where a cut takes most of the copies of an ordinary shard, as with two sites.

## The check

A model that did not write this page has checked it. **It does not show that the bug cannot be fixed.**

| Claim | Result |
|---|---|
| A put in a step with A must wait. | It holds if A may end its own take during the cut. What is forced is only that one of the two sides waits, and promise 5 allows that. |
| The same two runs hold for any step from B to C that A decides. | Wrong, and corrected above. The second run had A give B's item away in a round of which B never heard, but A cannot commit without B's vote. |
| The wait of C's reader is not forced. | It holds. With the root at B, that reader went on after 12 of 12 cuts. |
