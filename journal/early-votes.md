# Voting before the share is saved

The manual has [today's rules](../docs/internals/rounds.md#early-votes). This page has the reasons.

## The problem

A round waited for two commits in a row: the voter's, then the decider's. At the far site the voter's takes 11 ms or more. `funnel`
is a closed loop, so its rate is 400 over that wait, and the same wait sets Quaymark's p99.

## Options

| Option | Verdict |
|---|---|
| Pass frames on between records (7cebc27) | Kept. It shortens the gaps, and leaves both commits. |
| Log the decision beside the votes | Rejected on paper. The decider would bind its takes before the votes, so one silent writer would hold the reader. |
| An offer is the vote | Rejected on paper. It saves a round trip too, but an offered take could no longer time out without asking the decider, and a put could complete after its reader was cut off. |
| The voter logs a standing pledge, and the decider saves its shares | Chosen: 9b6a824. |

A busy port always has a round in doubt, so a failover already waited for its decider. A pledge only widens that to the whole port, and
to a second after the last round. A leader that stays in office knows what it voted for, so its timeouts are as they were.

That second proved too long, and [pledges now end with their steps](parallel-commit.md).

The price is a copy of each share in the decider's log, and a second version of the stored record. Buffers, cells, reasons and lossy
sinks are left out: the decider does not know a lossy sink's effect, and the others were not needed.

## Results

At fb90fe1 on a quiet 32-core machine, one run each, with early votes switched off and on. Off was measured for 8 s and on for 15 s,
which favours on a little.

| Case | Off | On |
|---|---|---|
| `funnel`, one site: steps a second | 41,934 | 56,194 |
| `funnel`, three sites | 16,935 | 23,198 |
| `handoff-cut` at 15,000: p50 / p99 ms | 40 / 49 | 32 / 40 |
| `handoff-cut` at 50,000 | 49 / 62 | 40 / 53 |
| Quaymark at 60,000 | 23 / 75 | 23 / 57 |

Two later runs at 66230b5, on another machine of the same kind, gave 48,511 and 34,425 at one site, and 21,379 and 20,226 at three. So the
spread between runs is as wide as the gain at one site. [Later runs](funnel.md) point to the warm-up.

With the 12 servers and the load squeezed onto 10 busy cores, `funnel` went from 19,222 to 23,685 at one site, and **fell** from 14,411
to 13,611 at three. The gain is in waiting, not in work.

## Is the funnel fair?

Its `fairness` is 0.57 at one site and 0.27 at three. That does not break the promise, which says who goes first when writers wait for
the same take. Here takes are plenty, nobody is passed over, and a writer's share is one over its own round trip. When the reader is the
limit, as in `funnel-scarce`, shares are even. `FairnessTest` now has a writer beside the reader in both cases of contention. A remote put
counts as waiting from when its offer arrives, so it can be overtaken by a local one that came up to a one-way delay later.

## Checks, and a wrong guess

`spec/pledges.pml` holds, and fails without each of its ten rules. Two rounds with two failovers did not finish in 100 s. The simulator has a
fault for it, a leader that runs far ahead of its log and falls, and seven more planted bugs.

The first version raised the record and frame versions outright, on the guess that servers are upgraded together. The manual says one at
a time, and an old follower would have refused every record. Since f234223 each server reports the format that it reads. Three servers were
upgraded from 202b31a in turn under `handoff-cut` at 500 a second: no vote was early until the last was back, the longest wait was 313 ms, and
there was no violation. That was done by hand. `RollingUpgradeTest` repeats it with today's code compiled to read only version 1, so it covers
the gate and the records, but not the old release's frames or catalog rows.
