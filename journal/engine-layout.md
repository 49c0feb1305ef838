# The engine's packages

The manual has [today's rules](../docs/internals/engine.md). This page has the reasons.

## The problem

A model's review of 080e06c found 63 classes in one package, 36 of them in one reference cycle. `Region` and `Context` were service
locators, with 144 reaches such as `region.decider`. Nobody could check that the commit protocol trusts nothing from the negotiation
without reading both.

## Options

| Option | Verdict |
|---|---|
| The API in `engine.api`, and the assembly at the top, as the review proposed | Rejected on paper. It changes the imports of about 50 files in other modules, and gains nothing. The API stays at the top, and the assembly is `shard`. |
| A Maven module for each layer | Rejected on paper. Twelve modules slow every build, and a test can check the same imports. |
| Packages, with the imports checked by `LayersTest` | Chosen: fc858fc. |

## What broke the cycles

| Reach | Now |
|---|---|
| Ends called offers, the automaton and the coordinator | `end.Region` has a few abstract methods, which `shard.AssembledRegion` passes on. |
| The coordinator and the participant read the tree, the mirrors and the claims | `commit.Topology`, with three methods. A wrong answer from any costs only progress. |
| The relay both sent messages and called every role | It only sends. `CommitProtocol` receives. |
| The coordinator called the planner and the mirrors | It owns its open rounds, and `LiveEnd.commit` is abstract. |
| `LivePart` both built the ends and was used by them | `part.LivePart` is what they share, and `shard.AssembledPart` builds them. |

A script made the moves, and a pass over the compiler's trees made public only what another package uses. The planted bugs were
rewritten by the same renames.

## Names

| Before | Now |
|---|---|
| decider, voter | coordinator, participant |
| `Commits` | `Decisions` |
| recall of pledged steps | recovery. Only a client recalls, when it reads a kept outcome. |
| a claimed turn, a buffer's turn | a claim, a break |
| the automaton's turn, a leader's claim, a connection's lane | a serial, an announcement, a backlog |
| `Holding`, `Effect.Held`, `Budget.Holder` | `Stock`, `SavedHold`, `Occupant`. A hold is only what a step has taken of an end. |

"Share" stays for one participant's part of a prepare, since a prepare carries several.

## What is left

Classes within `commit`, `negotiate` and `port` still refer to each other. `LiveEnd` and `Lane` still carry the flags that `Offers` keeps,
and those are now public. `verify`, which shares nothing with the engine, has its own meaning of "lane".

## Words

A connector's text becomes regions, regions are placed on shards, and each shard's leader fires steps ahead of a Raft log.

| Word | Meaning |
|---|---|
| region | What stays connected when every buffer is cut. A step lies within one region. |
| end | Where a region meets state: a port, one end of a buffer, or a memory cell. All else is stateless. |
| shard | A Raft group of three copies with one engine. There is one for each server, apart from a crowded machine's reserve. |
| fragment | What one shard runs of one region. Placement rules can cut a region into several. |
| part | All that one shard runs of one connector. It is what [moves](../docs/internals/moves.md). |
| lane | A numbered queue at an end: one client's operations, or a buffer's items or places. |
| turn | One call of a shard's engine: it reads its inputs, fires steps, and returns frames and a record. |
| round | One attempt to commit steps across fragments, by two-phase commit. |
| coordinator, participant | The fragment that plans and decides a round, and each other fragment that it involves. |
| run | Consecutive steps that pass one source's items to the same sinks, and are [handled as one](../docs/internals/runs.md). |
| prepare, share | The message that opens a round, and one participant's part of it. |
| hold | What one step or run of an undecided round has taken of one end. |
| chunk | An immutable file of items or kept outcomes, named by its SHA-256. |
| stock | What a port, buffer or cell contains, which passes to the next deployment. |
