# Failover of a Raft group

**Problem.** A new leader should serve in about half a second, without false failovers on busy machines. SOFAJRaft
checks its leader only when a periodic timer fires, so it notices a silent one after one to two timeouts, and it pings
a frozen peer before each election.

**Choice.** The library's election timers are silenced, and `Elections` and `Run` keep the times.

- Heartbeats go every 100 ms, and a follower campaigns 500 ms after the last, or at once if the leader's connection
  closes. A copy that still hears the leader refuses the pre-vote, so one bad link unseats nobody.
- There is no random wait. Of two copies that grant each other a pre-vote, the one with the greater id gives way.
- A leader resigns after 600 ms (800 ms before 2bcbde9) without replies from a majority, or when a write to its disk has taken 3 s.
- A candidate waits twice as long with each term that elects nobody, because an election takes three fsyncs in a row.
- A failed handover ends the term. The library would resume it, with a hole where it had refused records.

## Measurements

`Benchmark failover 12`, at a578081: three processes, 12 ms round trips, 1,000 records of 50 KB a second, C1 only, on 32
cores with a load average near 20. Milliseconds from the fault to the next commit, 15 times each:

| | Median | Range |
|---|---|---|
| kill -9 | 193 | 171 to 211 |
| SIGSTOP | 591 | 587 to 684 |
| Partition | 591 | 585 to 669 |

## What failed

I expected false failovers to come from followers. They came from the library's check that a leader has a majority,
which goes by when requests were sent and gives a heartbeat 250 ms. With random servers paused for 200 ms, 60 times, at a
load average near 60, the leader resigned 9 times (8006688). Going by when replies arrive, it never did (3f24591).

At a load average of 115 to 165, with writes that stalled for over 3 s, 80 such pauses gave 2 and 3 failovers. In those
runs three failovers were timed at 26 to 28 s, one did not come within 30 s, and once a restarted copy had not caught up
after 30 s. The benchmark then could not tell that it was hitting a follower after a failover of the group's own, which
may explain the slow failovers but not the slow copy. The cause was not found. At ordinary load it did not come back in
about 180 rounds of four random faults each, with snapshots in flight; the slowest recovery there took 5.5 s.

## Stalls that clients saw

Longest wait of a put in milliseconds, three runs each, on a 32-core machine with no other work. `benchmarks/failover 2000` had 11 cores,
and `benchmarks/restarts 5000` ran beside it, with two cores a server and three for the load. Other changes lie between the two commits too.

| Event | 129ea13 | ccd85f8 |
|---|---|---|
| A site is deaf | 1,958, 1,966, 3,179 | 1,229, 1,278, 1,376 |
| A site is mute | 1,106, 1,122, 1,368 | 991, 1,081, 1,114 |
| SIGSTOP | 950, 987, 1,020 | 791, 823, 844 |
| kill -9, on two cores | 553, 602, 741 | 848, 930, 1,028 |
| Handing back to the restarted server | 2,654, 2,834, 2,998 | 320, 377, 522 |
| All frozen for 2 s and restarted | 10,682, 12,583, 13,304 | 10,289, 11,076, 11,076 |

**The kill got slower, and the cause was not found.** On a shared machine the order was the other way: 315 and 1,036 after, 709 and 1,147 before.

**A deaf leader** still sends, so its followers learn of its resignation only from its pre-vote, which came 100 ms late. They gave way to it for
200 ms, and then for a second to nobody else, so both could stand at the same instant and split the vote. It now asks at once and is given 50 ms,
and giving way is remembered for each candidate. A successor leads 90 to 160 ms after the resignation. The aim of 1 s was missed: the
leader answers pings until it resigns, so its clients only then began to connect elsewhere.

**A paused leader.** No timeout changed. A copy that has no leader holds a client's `open` until there is one, where it used to send the client
back to the old leader for another round of 75 ms.

**Handing back.** A profile showed the one client thread of the restarted server, and both compilers, at work for over 3 s: as a follower it had run
none of that code. TLS was the guess, but the native handshake was 25 ms of that thread's 725. One run each, on a shared machine:

| Attempt | Longest wait |
|---|---|
| None (129ea13) | 2,277 and 3,736 |
| `Drill`: 5 s of made-up puts through the server's own gRPC code and scratch engines (da1728c) | 1,524 |
| Also `next_leader`, so that clients connect during the drill; setting up connections was about half of what remained (ccd85f8) | 332 and 643 |

Waiting longer before handing back was rejected on paper, since a follower never warms that code. The drill keeps the shard away from home 6 s longer.

**After a power cut** the client thread was saturated for ten seconds. Each client tried any server when its copies refused, so it shook hands
with many, and then asked again four times a second. Opens are now held for up to a second, and the Java client strays from its copies after 1, 2 and
4 s, then every 5. On the quiet machine that gained little. On a shared one, at a load average of 17 to 90, it was 8.8 and 14.8 s, against 12.8 and 30.0.
What remains of 11 s: 2 s frozen, about 2 for the JVM to listen, 2 to 3 to read and replay the logs, and 4 for cold code to work off the backlog.

- A server that got under half a core kept its shard's clients waiting for 35 s. Handshakes that time out and start again are the guess.
- Reading and replaying about 160 MB of log took 2 s of processor time, and each of a server's three copies may have 128 MiB to replay.
  More frequent snapshots would bound that, and were not tried.

## Connecting ahead of a one-way partition

A leader that is deaf or cut off goes on answering its clients' pings, so they began to shake hands with another copy only when it resigned. It now names the
other copies in `next_leader` after 350 ms without a majority, and still resigns at 600. Resigning at 500 was rejected on paper: with one copy dead, a
stall of the other would then cost an election sooner. Leaving pings unanswered would have started the clients' search no earlier than 400 to 550 ms.

`benchmarks/failover 2000 deaf mute`, alternately, on 32 cores with no other work. Longest wait of a put in milliseconds:

| Event | e0f564e | With the warning (74371d7) |
|---|---|---|
| A site is deaf | 922, 950, 942 | 868, 897, 860 |
| A site is mute | 770, 803, 807 | 823, 770, 811 |

So it gains 70 ms for a deaf site and nothing for a mute one. The figures further up are from 11 cores. With nine servers on six shared cores, a deaf site cost
926 to 1,589 before (five cuts) and 918 to 1,614 after (seven), so there **the aim of 1 s is still missed**. Leaders were in place after 0.75 to 0.9 s, and
steps across a cut followed local ones by 100 to 300 ms. Two waits of over 1.5 s, each a server's first takeover, were not explained.

## A killed crowd

Killing a machine's 25 servers once made a put wait 2.4 s, against 540 ms for a lone server. No logs were kept, and no local run exceeded 1.2 s. These parts were found:

| Part | Measured on one shared machine |
|---|---|
| The kernel frees a process's memory before it closes its sockets, and 25 die on two cores. | The leader's connections closed 350 to 660 ms after the kill. So the limit on silence can decide, which recurring stalls raise to 1.3 s. |
| If the machine led the catalog, every reserve server searches at once. | See [the catalog](catalog.md#a-change-of-the-catalog-stalled-crowded-machines). Fixed. |
| Closing streams and shaking hands take branches that the compiler had left out. | 293 deoptimisations in the 700 ms around one takeover, whose clients were back 330 to 510 ms after it. Not addressed. |
| Starting the engine | 12 to 76 ms, so not the cause. |

## The hold on steps that rest on an absence

**Problem.** A new leader held such steps for 1 s from its takeover, so that clients could repeat their requests. After a slow takeover the
[audit](independent-check.md#the-fourth-check-parcels-upgrades-and-absences) measured 2.17 and 2.43 s.

A traced build showed when each reader's first take reached the new leader. The Java rows are Quaymark on nine servers, with 70 to 100 readers a shard.

| Case | Takeover, ms after the fault | Last take, ms after the takeover |
|---|---|---|
| Java, a pause, 3,000 puts a second on 10 cores | 550 to 590 | 70 to 145 |
| Java, a pause, 25,000 on 10 cores that a build shared | 550 to 620 | 140 to 1,045 |
| Java, a pause after recurring stalls, 20,000 | 1,330 to 1,370 | 80 to 145 |
| Java, a cut after recurring stalls; the old leader kept its clients for 1.25 s | About 1,360 | 110 to 130 |
| HTTP through a surviving server, the audit's five faults | | 425; 25 since 5e1fad2 |

So a quick takeover may need the whole second, because the clients are still shaking hands. A slow one does not: they began at 400 ms.
Python and TypeScript have the same timers, and were not traced.

| Option | Verdict |
|---|---|
| End the hold 1.7 s after the fault, and keep it between 0.4 and 1 s | Chosen (da28bc0). It is unchanged for takeovers within 0.7 s. After 2 s it is a whole second again, since clients then search less often. |
| Let a leader whose term ends name its idle ports to the next | Chosen. It knows that nothing waited there, so 0.4 s covers only requests on their way. A lost message costs time alone. |
| End a port's hold when all its clients are back | Rejected on paper. Over HTTP, one take's return says nothing about the next, and an idle gRPC writer does not notice a pause at all. |
| Log which ports are idle | Rejected on paper. A leader that is cut off accepts takes for 0.6 s and can log none of them. |

With seed 5202 and 23 faults, side by side on four cores each, the pause after recurring stalls cost 2.41 s before and 1.82 s after. A deaf server cost up to
1.95 s before and 1.20 after. **The aim of 1 s is still missed** for these steps after a kill (1.2 s) and a pause (1.6 s). Two failovers in a row still add up.

## A clock is not enough

[Durable waiting](durable-waiting.md) has since replaced the holds and farewells.

**Problem.** On four starved cores, a client took 1.5 to 2 s to repeat its takes, and `lossy` dropped 25 items that those takes had been waiting for
([finding 13](independent-check.md#the-fifth-check-the-shorter-hold)). **The wrong guess** of the section above was that some length of hold is right. Any that keeps the
2 s for an absent client is too short for a slow one, so the new leader has to know which is which.

| Option | Verdict |
|---|---|
| Log every waiting request | Not built. It puts a record before each take, and a new version of the format. |
| Log when a client begins and ceases to wait | Not built. It would survive a restart of all three copies, but then every connection has closed, and no request counts as waiting. It also needs a new format. |
| Name each waiting client's last `seq`, and wait until that is back | Not alone. A busy reader's takes of a second ago have all been used, so it would not be waited for. |
| Name the waiting clients to the other copies once a second, and wait up to 10 s for those | Chosen (adacb6a). It reuses the farewell, and costs two small messages a second for each shard. |

A review of the first version found that a reader which had got its one item still held a put for 10 s, that each new leader began the 10 s afresh, and that a take in an
unsaved step was not named. So a client is now named with its `seq` and the time already spent, and is let off if the log ends exactly there.

The price is time: a busy client that leaves just before a failover holds such steps for 10 s. A request that began in the last second before the fault still has only
the short hold. `CrashTest` loses the item without the message, and not with it.

## Steps that resumed long after their shard

**Problem.** A successor led after 0.6 s, but puts across cuts waited up to 3.3 s in the audit's corridors, and once 1,597 ms on 80 machines. The suspects were timers in series.
A build that logged each link, tree change and slow turn found these instead:

| Cause | How it showed | Change |
|---|---|---|
| A server that had never run an expression loaded the CEL library in its first turn as leader. | That turn took 245 ms on free cores. It took 1,059 and 1,591 ms in the two traced corridor waits of 1.9 and 2.5 s. | Followers rehearse a turn after each deploy (6275014). |
| A decider planned on ends that its own earlier rounds still held, since a mended tree has new mirrors. | The round fell short, which costs four crossings of the route. | Such ends are blocked until they are free (7113305). |
| Voters asked for lost decisions every 100 ms, and a release could wait 15 ms at each hop. | Up to 120 ms between a mended tree and the first step. | Both go at once when the path changes (7113305, 7b6709c). |
| An HTTP request looked for a new leader every 200 ms. | See the table above. | One timer for all, every 25 ms (5e1fad2). |

The first probably explains the 80 machines, where a shard may have no filter, and the two first takeovers further up. It was not traced there, but five pauses on 80 machines at fd44dd8 cost 815 to 1,220 ms.
Links came up within 50 ms of a takeover on free cores and recalls took 100 ms at most. No parcel or 3 s limit on votes was at fault. No election timer changed.

Longest wait of a put in milliseconds, with round trips of 4, 10 and 12 ms, on a shared 32-core machine:

| Run | Faults each | 2f0e342 | 7b6709c |
|---|---|---|---|
| One `clearance` on three servers and four cores, 3,000 a second; its decider's server pauses | 5 | 1,139 to 1,499, median 1,401 | 807 to 877, median 836 |
| The audit's corridors on four cores, seed 5203, pauses and cuts | 14 and 13 | 1,030 to 3,140, three over 2,000 | 750 to 1,510 |
| Quaymark at 2,000, nine servers on 14 cores, each paused in turn | 9 | 639 to 811, median 716 | 643 to 806, median 659 |
| The same at 20,000 | 9 | 741 to 2,261, median 1,011 | 766 to 1,237, median 868 |
| The same at 3,000, both at once on seven cores each | 9 | 918 to 1,417, median 1,204 | 872 to 1,237, median 1,057 |

What remains is 500 ms of silence, 50 to 100 for the election, and clients and backlog on cold code. A mended route is still crossed five or six times before its
first answer. Keeping the tree through a failover would save two of those, and was not tried.

**One wait of 2.04 s**, in [the audit's run 7405](independent-check.md), is not explained. It came in the first fault, on servers of 3e7cf06, and
did not recur at e7702a3: the same seed with 11 `terminate` faults on a machine at a load of 75 to 103 gave 0.33 to 0.90 s. `CorridorTest` fails over seven of
24 shards at every third millisecond of a round, and the route always runs again within 7.3 crossings. So in those cases no timer of the engine is waited out.

**Found on the way.** The 2,261 met a move of copies that should not have begun. A paused leader of the catalog woke and repeated its claim. Its successor believed it, since a
leader never confirms itself, and sent its own heartbeats there. A minute later it replaced itself as silent. That happened in all eight Quaymark runs
that paused the catalog's leader twice and lasted long enough. A leader now ignores claims of lower terms (94e02bd), and one more such run moved nothing.

## Drilling for as long as it pays

**Problem.** A restarted server took back a shard with a third of 10,000 puts a second, and puts waited 2.1 s. Its log showed no drill. A shard counted as busy
by its records a second, and one that is short of processor time writes few, large ones. A drill was also only 4,800 small puts, one to a message, which is under the
optimising compiler's thresholds.

| Option | Verdict |
|---|---|
| Judge by bytes as well, and repeat a fuller drill until the compiler is quiet, for 5 s for each MiB a second and 15 s at most | Chosen (4017c19). Each repeat connects afresh and starts new engines, as a takeover does. |
| Drill with the shard's own connectors | Not built. Made-up values would fail their expressions. |
| Let followers drill ahead of any failover | Rejected on paper. They lead shards of their own, whose clients would wait for it. |
| Keep an engine ready on followers | Rejected. Building one took 8 ms in a traced failover of 424 ms, and 288 ms only on a starved machine. |

**The gain was not measured.** The comparison ran at a load average of 140, where neither side kept up. It showed only that the new rule drills where the old one did not.

## Who campaigns first after a restart

After a restart during a site's cut, one shard stood for 8 s more (eea563f, on a crowded machine). The restarted copy led it in the end, so it had probably won the election by
being listed first, and then replayed 60 MB of log while a warm copy stood by. A restarted copy now waits 450 ms before it campaigns, which is longer than a running copy's longest retry.
Marking pre-votes as cold would spare a whole cluster's restart that wait, but changes the wire format, and was not built. In the two audit runs since, stops and kills in a cut cost at most 1.5 s.
The stall had also not recurred in runs before the change, so its gain is not shown alone.

## Keeping a writer's limit through a failover

The answers to repeated puts are late, so `Flight` halves its limit just when a backlog has built up. A larger least limit had once cut `hot-cut`'s wait from 651 to 520 ms, in one run.
[A patch](attempts/flight-kept-through-failover.patch) let those answers shrink nothing. It gained nothing, and was left out.

`hot-cut` at 33,000 on three servers of two cores, in turn, with the busiest killed. Longest wait in ms:

| | 2ea42826 | With the patch |
|---|---|---|
| The second of the kill | 549, 594, 614 | 553, 590, 647 |
| The next | 108, 278, 95 | 278, 338, 352 |

The longest wait is probably that of the first puts, which are in flight already and so are not held back by any limit.
