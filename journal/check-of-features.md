# The check of release 0.6.0

A model that had written none of the product checked it from the manual, on real servers. It read no product code, only the audit, the fault harness and the messages and docs of later commits.
[audit/promises.md](../audit/promises.md) is its list of promises. Its four cores were shared, at a load of about 110 on the machine, so it judged no waits.

## The problem

The [earlier audit](independent-check.md) knew nothing that 0.6.0 adds, and hardly used the libraries. Each new feature had tests of its own, so losses were likeliest where two meet, or where one meets a change, a move or a restore.

## The design

[`audit/together`](../audit/README.md#features-together) runs seven connectors that each combine features, beside an operator who does not wait for the faults to end.

- **The rules need only the record of operations.** Items have unique ids, and no client keeps state of its own. So the same rules judge a restored cluster: `peek` tells which operations it inherited, and the clients go on from there.
- **Its cases were not added to `audit/run`.** That one orders all steps of a connector, which needs hidden moves that can be read off from outside. Timers, pools and cancels have none. The new rules compare only operations that surely came one after the other, so they miss an error that needs a longer chain.
- **A history is compared with the record in both directions**, which checks each by the other.

## Found

All came from short scripts that were aimed at two features. The recorded runs found nothing.

| Where | What happened | Then |
|---|---|---|
| A `log` with a history | [Subscribers filled the disk](bugs/recorded-takes-fill-disk.md), since each take is recorded. The shard stopped, and a trim freed nothing. | Fixed. The fix held with a neighbour's history, and with a small disk at a follower. |
| A caller with partitions | [A service's reply lay in another partition](bugs/caller-misses-reply-in-other-partition.md), and never reached its caller. | The first fix missed stamped replies, and the second a reply from another connector. The third held. |
| A `pool` with partitions | [A `remove` completed in the wrong partition](bugs/remove-misses-its-partition.md), and the resource was booked. No put could remove it. | The first fix missed `cancel`, and resources that a transformer had unwrapped. Both are fixed. |
| A subscriber's filter with partitions | `take` threw in Python and TypeScript, where the manual says that it gives a refusal. | Fixed |
| A wrong clock | The manual said that it affects only certificates and tokens. One step on a clock that is 400 days fast holds `at` at that date. | The manual now says so. |

## The recorded runs

Each restore is a further run, on three new servers. Operations are the completed ones of the first cluster.

| Commit | Seed | Cluster | Faults | Operations | Restores | Broken promises |
|---|---|---|--:|--:|--:|--:|
| d0d370b7 | 2 | Six servers, five copies at the start | 10 | 173,983 | 2 | 0 |
| 29d85cb7 | 3 | Three, with heaps of 200 MB and half the items large; no `stream` | 10 | 59,710 | 1 | 0 |
| 29d85cb7 | 4 | Three | 7 | 159,202 | 2 | 0 |
| 8039d4f6 | 5 | Three, with heaps of 200 MB and most items large; four plays | 9 | 35,844 | 1 | 0 |
| 08eb5ad0 | 6 | Six, three copies at the start | 10 | 189,879 | 2 | 0 |
| 8063b85e, after all the fixes above | 7 | Six, five copies at the start | 10 | 202,544 | 2 | 0 |

Before seed 4, `haul` was never cut, each backup had a folder of its own, and the restored clusters met no faults and no libraries.
Four more runs had no verdict, from mistakes in the audit: a `close` and an opening that failed in an outage, as the manual says they may; a `peek` with an old generation; and a placement that cut a pool.

## Promise by promise

| Promise | Result | Not checked |
|---|---|---|
| 1. All or nothing | Held in `ring`, in bookings, in cancels of two buffers, and in each restored backup | |
| 2. Saved when acknowledged | Held through kills of all, and old and empty disks. One server also kept 13,574 large items through ten power cuts of its volume. | Power cuts of several servers' volumes |
| 3. Faithful | Held, after the fixes above | Capacities |
| 4. Delayed or refused | No step was partial. | `lossy` and priorities. `audit/run` has those, and was not run in this check. |
| 5. Progress | Every operation ended, and every connector ran dry. | Every bound in time, and fairness |
| 6. Isolation | Broken once, and fixed. No server died or met an unexpected exception. | Neighbours' waits. One waited 19 s beside 500 busy partitions with histories on a heap of 256 MB, which was not explained. |
| 7. No silent loss | No shard stopped without cause. | That one stops when it must, and so the fix for four disks of five that were rolled back |
| Partitions, logs, stamps, mailboxes, pools, bags, cancelling, histories | Held as [listed](../audit/promises.md), after the fixes above | The rows with a dash there, but for the trials below |
| Meshes and ballots | The connectors that should use them were right. | That they did use them |

## Trials that found nothing

Each was a script that ran once, and was not kept.

| Features | Trial |
|---|---|
| Five copies | `remove` and `drain` under load, which are refused at five servers; two dead; a kill of all that four survive; one dead while another returns with an old disk |
| Tokens | Expiry and revocation while takes wait at a log and a mailbox, and a put at a pool; `seek`, `forget`, `why` and `history` beyond a grant |
| A full disk | Filled by a mailbox with a history, by unread `cancelled` lists and by recorded results; a restart there |
| Clocks | Steps of 400 days each way in a running leader, and a failover. Nothing expired early. |
| Level 2 | Twelve uses of level 3 were refused. The server went back to 0.5.0, which restored its backup. Neither restored one of level 3. |
| Logs | Seeks to times that have gone, also after a change and a `purge`; unnamed readers of each library through a pause of 50 s; kept outcomes of items that have gone; retries that wait in a log or a mailbox |
| Cancelling | Lists of 5,000 items through two changes; dead letters from `cancelled`; each library's worker at 200 partitions |
| Changes | Renamed, swapped, shrunk and re-keyed logs, mailboxes and pools |
| Cuts | Puts that a guard turns down, through pauses and partitions: all 1,373 woke. |

## Wrong guesses

- Faults under load were expected to find the losses. Every wrong answer showed on one healthy server, and all but the full disk came from a rule of partitions that met a newer component.
- A history seemed bounded once puts wait. But a log's item can be taken any number of times.
