# Simulating the real Raft

The Raft core is our own, so it ships only with a simulator that runs it. The simulator was written apart from the core, by a
model that had not written it. `sim/README.md` describes it.

## Choices

- **The whole of `Replicas`, not only the core.** Hosting and recovery are where a crash meets a half-done write. A seed costs 8 ms of
  processor time, so a model of the storage would save nothing that matters.
- **Scripts on the bare core.** Figure 8 needs one message at a time, which the hosting's timers do not allow.
- **Judge the messages too.** The first version checked only outcomes. With a double vote, the wrong commit rule or no joint
  majority planted, 0 of 4,000 seeds failed, since each needs several more accidents to cost a record. With `Scrutineer`, 20 of 601, 23 of 80
  and 17 of 2,500 did.

## Bugs found

None lost a record. Each now has a script and a planted bug.

| Bug | Found by | Fix |
|---|---|---|
| A deposed leader confirmed members that its successor was changing, and the caller deleted a copy that was needed. | Seeds | A change always takes a new commit. |
| An operator's list of survivors was dropped if one that had not been told yet led first. | 20 of 3,446 seeds | It holds until a leader logs that list. |
| After a move, a lost disk and a restart made the gate wait for ever for the deleted copy. | 4 of 30,000 | A server that has left may answer that it runs no copy. |
| A copy fetched a snapshot of a later term, followed its old leader on, and stopped on a broken check. | Reading | It enters the snapshot's term. |
| A joining copy had the longest log, so no member could reach the floor or be elected. | 1 of 12,000 | A copy that is no member answers with what is committed. |
| A copy with an old disk knew only servers that had left. | 1 of 100,000 | It also asks whoever sends to it. |

`spec/gate.pml` does not have the three changes to the gate. Only reasoning, the seeds and the scripts vouch for them.

Seeds 1 to 100,000 then passed, in 3 minutes on 8 cores. They had 432,071 elections, 6.7 million confirmed records, 80,944 changes of
members, 59,607 crashes inside a disk call, 16,785 failed fsyncs and 211,537 bad disks.

## What it does not show

- A few thousand seeds do not catch the loss of the second pass, the spent vote, the question's nonce or the fsync before an answer.
  Scripts do.
- No seed of 20,000 caught a start that keeps the entries which a fetched snapshot was to replace. Only `RecoveryTest` checks that.
- Nothing caught the removal of the ballot's nonce. It seems to add nothing to the spent vote, so it is not among the planted bugs.
- A group that has shrunk to one copy waits for all that this copy was started with, so the simulated operator restarts it after such a
  change. That wait is what keeps a lone copy's old disk from founding the group again.
- A server that has left and is dead cannot say that it runs no copy. If most members lack its leaving and no leader is left, [an operator is needed](bugs/dead-leaver-blocks-shard.md).
