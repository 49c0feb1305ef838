# The engine's packages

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
| part | All that one shard runs of one connector. It is what [moves](live-moves.md#moving-a-part). |
| lane | A numbered queue at an end: one client's operations, or a buffer's items or places. |
| turn | One call of a shard's engine: it reads its inputs, fires steps, and returns frames and a record. |
| round | One attempt to commit steps across fragments, by two-phase commit. |
| coordinator, participant | The fragment that plans and decides a round, and each other fragment that it involves. |
| run | Consecutive steps that pass one source's items to the same sinks, and are [handled as one](runs-of-steps.md#the-rules-as-built). |
| prepare, share | The message that opens a round, and one participant's part of it. |
| hold | What one step or run of an undecided round has taken of one end. |
| chunk | An immutable file of items or kept outcomes, named by its SHA-256. |
| stock | What a port, buffer or cell contains, which passes to the next deployment. |

## Inside the engine

The top package, `dev.tidelock.engine`, is the API. Below it, imports point down this table, and `LayersTest` checks them.

| Package | Job |
|---|---|
| `shard` | Assembles the rest into an engine and a committed state. |
| `move` | Hands a running part to another shard. |
| `history` | [Records a part's steps](history.md), and searches them. |
| `deploy` | Counts, packs and receives stocks. |
| `negotiate` | [Phase 1](../docs/architecture.md#a-step-across-a-cut): the tree, offers, loans and planning. Only progress rests on it. |
| `sleep` | [Keeps items that cannot flow out of searches](../docs/internals/pools.md#sleep). |
| `commit` | Phase 2: coordinator, participant and relay. It knows of phase 1 only the three methods of `Topology`, and trusts none. |
| `fold` | [Ends that stand for many ports](folds.md#the-rules-as-built). |
| `keyed` | [Delays, joins and jobs](keyed-buffers.md#the-rules-as-built). |
| `port`, `buffer` | The ends that serve clients, and those that store items. They know neither phase. |
| `end` | Regions, ends, lanes and holds. |
| `part` | What one deployment's ends share, where its other parts are, and the memory budget. |
| `turn` | The time, the queues of work and the open record. |
| `link` | Ordered sessions with neighbouring shards. |
| `store` | Durable state, its effects and their encoding. |

## A local step

1. Requests wait in the leader's memory, and clients repeat them after a failover. Where a step could rely on their absence they are
   also [saved](../docs/promises.md#waiting), with their withdrawals, and a new leader restores them before it fires.
2. The region's automaton colours outwards from the longest-waiting source until it has a step. No product is built.
3. The step's effects apply to the leader's own copy of the state at once, and join the turn's log record. Each value is
   written once, however many ends get it.
4. Answers leave when that record has committed in the leader's term, even if it is empty.

Followers apply effects and never search, so a later release cannot change history. They let up to 512 KiB of committed records gather
first, unless something reads their state, and so does the leader's committed copy. A leader that loses its term drops
its copy. Snapshots and redeploys use the same list of effects as the log. After a deploy, each follower takes one turn on a scratch
copy, so that a failover finds the expressions compiled.
