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
