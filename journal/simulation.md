# Testing the protocol: a model and a simulator

## The problem

Faults in phase 2 need several rare things at once, and real processes give a few failovers a minute. The first simulator
crashed leaders at random times and checked only the clients' history. Its last 3,000 seeds found nothing more in the engine, and
commits hardly ever arrived out of order.

## Choices

**Crash at moments, not at times.** Most of the time nothing is in flight. Moments are read from outside the engine, from its
frames and records, so it has no hooks. Hooks would also name points inside a turn, but a turn is atomic to everyone else.

**Audit the logs as they commit.** Of the 12 planted bugs that 6,000 seeds caught, going by one failing seed of each, the audit objected in 8, the
engine's own checks in 2, the progress check in 1 and the history checker in 1.

**Clients that trickle.** With bursts, 2,000 seeds had no commit out of order, since a burst is one round. With half the clients
sending one operation at a time, and stalled logs, 12,000 seeds had 23.

**Several small settings of one model.** Each has at most 2.7 million states, so all six, and 29 runs with something taken out,
take 51 s on two cores. A rule is taken out only in a setting that passes with it. `ONE_CHAIN` first passed without the rule:
at a source the position check covers for it, and only a sink without positions needs it.

## What they found

| Found by | Fault | Where |
|---|---|---|
| 2 of 3,000 seeds | A cell's content can go to dead-letter, and the search had no such move. | the history checker |
| 1 of 12,000 seeds | A second acknowledgement of an abort released its holds again. The end was never certain after that, and looked free while held. | `Decider`, c63bbe2 |
| 1 of 12,000 seeds | A deposed writing half was granted credit for its successor's items, and threw. | `BufferHalf`, c63bbe2 |
| 3 of 50,000 seeds | Drops that relied on a full buffer followed each other with no break, so its reader never ran. | `BufferEnd`, fd45694 |
| a scripted ring | Claims for an end that none could help made a new request wait 460 ms. | `Claims`, fd45694 |
| `gate.pml` | A copy can forget its vote for a server that is leaving. | `Census`, 4665d2f; see below |

After those fixes, 100,000 seeds passed at 672f3f1, and again at 14a85e0: 48 million steps, 2.4 million rounds and 45,161
redeploys, in 2 min 16 s. The history checker left 114 of them undecided.

Two planted bugs are hard to catch. A source that trusts the offered item failed 1 seed of 6,000, and releasing holds twice none
of those 6,000, and 2 of 20,000, which is how many the script runs.

## The gap in the gate

The gate is safe because a restarted copy asks every server that might hold its vote. While members change, it may not.

1. A newcomer gets the vote of an old member, who loses its disk and asks only the old members. The library's pre-vote closes
   this, since it ignores a candidate that is not in the voter's own log. Without that rule the model fails.
2. The leaver gets the newcomer's vote. The newcomer loses its disk, and `admitsNewcomer` lets it in without the leaver.
3. The same, but the newest log has the final members, not yet committed, so the leaver is not among those to ask.

With the newcomer's shortcut dropped during a change, the model found 3. Keeping the leaver from standing closes both,
and the model passed with that as an assumption. It was not built, because a leaver with the longest log could then leave nobody
electable after a single crash.

What was built asks more instead. The shortcut ends when the change begins, which closes 2. The leaver is asked until a
majority of the new members, counting the asker's own disk, have logged the final entry, which closes 3: neither of two such
logs can vote for the leaver, and a disk that holds the entry also holds the term of any vote cast before it. Asking until the
entry is known to be committed would be simpler, but nobody knows that after a total power loss, and every group that had ever
changed would wait for a server long gone. `replace` now holds with no assumption, and fails without either rule.

The first version learned who had left from the other answers' members. A review showed that an empty newcomer and a wiped member name
nobody, and that a model changed to match fails. Now the log that has the final entry says where it is and whom it removed.

## Which test covers which promise

| Promise | Model | Simulator | Real processes |
|---|---|---|---|
| 1. All or nothing | `rounds.pml` | Every role falls at every moment of a round. | `HALF_DELIVERED`, `SHARED_STEP` |
| 2. Saved | `gate.pml`, `pledges.pml` | Leaders fall with records not yet saved. | `LOST`, `DOUBLED`, `ANSWERS_DIFFER` |
| 3. Faithful | | Histories of random connectors are checked against the reference semantics. | `NOT_ALLOWED`, `REORDERED`, `OVERFULL` |
| 4. Never partial | `waiting.pml` | The same, with `lossy` and priorities across cuts, under partitions. | `REFUSED_BUT_DELIVERED`, `NOT_ALLOWED` |
| 5. Progress | `loans.pml` | Enabled steps must complete, and within the bound. | A step across three sites must complete during a fault; [waits](client-failover.md#waits-that-were-measured-with-030-and-earlier) are benchmarked. |

- **The model** (`spec/check`, with Spin) explores every state of small instances of the protocol, and must fail when a rule is taken out.
- **The [simulator](../sim/README.md)** (`sim/`) runs the real engine on a simulated network and log. A seed replays exactly.
- **The storage tests** (`StorageFaultsTest`, `DamageTest`, `ChunksTest` and `FailingDiskTest` in `replication/`) run the real stores on a simulated disk with a page
  cache. Each call to it fails in turn, and restarts and power cuts follow.
- **The [fault scripts](../faults/README.md)** each show one bug, fixed or open, on real servers. **The [audit](../audit/README.md)** checks a cluster from outside.
- **The fault tests** (`cli/src/test/java/dev/tidelock/cli/e2e/faults`) run real servers under `bench`, with Quaymark or a small version of it.
  They use only what clients see: every put must complete, and neither `bench` nor [`verify`](../docs/workloads.md#checking-a-history) may find a violation.

| Test | Faults |
|---|---|
| `ProcessFaultsTest` | kill -9; SIGSTOP; all servers at once; a rolling restart; a reader killed between its steps and its `done` |
| `NetworkFaultsTest` | A server and a site cut off, also one way; `durability: site` inside the cut; a failover while the catalog is down |
| `DiskFaultsTest` | An empty and an old disk; a torn and a corrupted log; a clock that is years off and jumps (libfaketime); two copies that both lack 500 acknowledged items; `recover` |
| `MembershipTest` | A server that stays away and returns; a full disk (a tmpfs as root, otherwise a file-size limit); add, drain and remove |
| `MovesTest` | Four connectors move without rest through kill -9 of each server and of all, a pause and a partition |
| `WaitingTest` | A take behind a `lossy` and a high put that nobody repeats, while their leader or forwarder is killed, stopped, paused or cut off; closes and leases |
| `BackPressureTest` | With 384 MB heaps: 640 MB offered to slow readers; a reader that never says `done` |

```console
$ mvn -pl cli -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest='e2e/faults/*Test'
```

A killed process leaves its writes in the page cache, so these tests cannot show that fsync is called. Only cutting a machine's power does:
see [Power loss](earlier-real-machines.md#power-loss).
