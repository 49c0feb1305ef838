# Takes that began together passed an older writer

**Since then:** `soDoTheyIfALossyLosesInSomeOfTheirSteps` passes.

**Found by** the audit of unreleased work, as its finding 29 (`faults/progress/takes_at_once_pass_older_writer.py`, and the audit's probe `oldest_writer_of_a_tree`).

**How it showed.** Seven puts wait behind a tree of mergers on several servers. Takes that came one by one got them oldest first. One reader's seven takes at once got
the same items in another order. Nothing was lost or doubled.

**Cause.** The steps were planned in the right order, but in one round for each writer's shard. A round binds the reader's takes when it is decided, so the quickest vote
got the first. A writer on the reader's own shard needed no round, and passed them all.

**Fix.** A round has *precedence* at its sinks if one of its puts has waited longer than its vote usually takes. Later rounds and local steps at those sinks wait for it.
Rounds of the same turn are decided together, and their steps happen in the order of planning. Precedence ends when the vote is late, as the promise has it.

**Rejected on paper.**
- Precedence for every round. A far writer would set the pace of all near ones, though the reader had takes to spare and nobody waited.
- One round for each step, decided in order. A backlog would lose its batching just when it needs it.
- One round for all. A silent writer would hold the others' puts.

**Cost.** A younger put can wait for an older one's vote, for 40 ms more than twice its usual time at most. Nothing changes while puts are served as they come.

**What is left.** A round that relies on an absence finds one instant for its steps as an unbroken run, so no other's can go between them. It neither has nor gives
precedence. Steps that rely on the same port share their rounds and keep their order, but not against steps that do not.

**Tests.** `OrderTest.takesThatComeAtOnceGetTheOldestFirst` and `anOlderWriterWhoseVoteIsLateIsPassedOver` fail without the fix. `aFarWriterThatNeverWaitsSlowsNoOther`
guards the cost. `soDoTheyIfALossyLosesInSomeOfTheirSteps` was expected to fail.
