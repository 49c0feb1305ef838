# Forty hops

## The problem

A put on `corridor` waits for two traversals, the prepare's and the furthest vote's, and for one commit. No design with messages between
neighbours needs fewer. Sending shares straight to the four readers would take two hops instead of 80, and is ruled out for that reason.
Yet 41 servers on one machine had a median of 60 ms and barely held 10,000 a second, and 41 machines had 2.3 times their floor.
[The first attempts](speed.md#forty-hops-on-41-servers-corridor-10000-puts-a-second) were on one machine.

## On 41 machines

At 10,000 a second. The floor is 77 to 85 ms: 73 and 80 for an echo over the 40 hops in two measurements, and 4 to 5 for a commit.

| Design | Commit | p50 | p99 |
|---|---|---|---|
| Two commits a round; every vote and decision in a frame of its own | c5683dc, on other machines | 157 | 193 |
| Early votes; frames pass between records; near votes and decisions ride along; rounds of 64 KiB | c93abe6 | 146 | 191 |
| The same, in the alternating run of the next rows | | 134 | 167 |
| Thin rounds: every 4 ms, 2 ms, 1 ms, 0.4 ms | c93abe6 with shorter gaps | 114, 112, 116, 118 | 155, 150, 161, 165 |

Thin rounds help because a tunnel passes small packets sooner, and a busy core wakes sooner: the echo took 87 ms with 33 KB and 53 ms with 6 KB
back to back. They were not kept then, since they needed every client to send every 2 to 4 ms, which cost Quaymark a fifth of its p99.

On one machine, a relay's frames fell from 30,800 to 12,700 in a run with a2c26fb. At 30,000 a second a backlog then crossed
each hop whole, in frames of 1 MiB. With 64 KiB (902d4ae) the median was still 2 s; with a young generation of 96 MB instead, 4.5 s; and with both,
87 ms. Those were single runs on a machine at a load of 90 to 120.

With parcels and thin rounds (a build close to e0f564e), on other machines and a slower day, the 40 echoes added up to 102 ms, which makes the floor about 107. Four runs had
p50s of 145 to 167 and p99s of 186 to 217. Four-core machines did no better: 141 to 190, and 189 to 255. These measurements, minutes later on the same
two-core machines, divide the rest up:

| What crossed the 40 hops and back | p50 | p99 |
|---|---|---|
| A bare TCP relay written in C, 64 bytes every 3 ms | 99 | 128 |
| The same with 17 KB of random bytes, which is the corridor's rate | 109 | 130 |
| The same with 34 KB every 6 ms | 119 | 140 |
| Tidelock, 10,000 items of 64 bytes a second | 119 | 145 |
| Tidelock, 1,000 items of 512 bytes | 119 | 140 |
| Tidelock, 10,000 items of 512 bytes, three more runs | 136 to 146 | 172 to 190 |
| Tidelock, 1,000 items of 5,120 bytes | 158 | 197 |

So the bytes decide, and not the steps. In a short packet capture at two relays, a server held a round for 0.07 to 0.28 ms and a vote for about 0.05, which is 9 ms
for the whole trip. Rounds arrived in bunches of 17 to 44 KB. **Wrong guess:** that the shorter hops which halved the wait on one machine would show here.
Sending the items after the decision would shrink the prepares, but these would still queue behind the items in the same tunnels, so it was not built.

## Where the time went

A temporary probe noted when each round reached each hop, with 41 servers on 12 cores of a busy machine at 10,000 a second (ddb0321, with
the quick compiler). A round took 30 ms down, 28 ms up and 6 ms to commit.

- **A hop took 0.6 ms, for a vote as for 50 KB of items.** So copying and allocation, the first guess, were not the cost. The kernel had a sixth of
  the network thread's time, and no method had 1%. A relay runs hundreds of methods once every few milliseconds, and finds none of them in a cache.
  Its time follows the amount of code that it touches.
- **The tail was full collections** of 50 to 80 ms, which the filling of a small code cache set off.
- **`up` gave its servers the flags of a reserve**: G1, the optimising compiler and a tiny heap. On 12 cores they completed 5,000 and 9,100 a second. 371c067 ended that.
- **Readers granted takes too late for a long route.** Half a stock lasted 200 to 400 ms. With 1 ms added to each hop, a top-up reached the decider
  340 ms after it had planned the step that prompted it. That run had the larger stock and did not stall, so it is only a guess that this was the tail on 41 machines.

## Attempts

Single runs as above. Their noise is about a fifth, since the machine's other load varied.

| Change, added up | Commit | A round down / up | p50 | p99 |
|---|---|---|---|---|
| None, two runs | ddb0321 | 35 / 33, 30 / 28 | 82, 70 | 162, 152 |
| Huge pages alone (dropped) | | 30 / 28 | 65 | 147 |
| Parcels, and no full collections | 4d0ae6f with flags | 18 / 16 | 45 | 86 |
| Rounds 3 ms apart, not 5 to 10; takes for 400 ms. Two runs | 6709fd5 | 20 / 18, 22 / 20 | 51, 57 | 93, 115 |
| Native sockets | | 19 / 17 | 49 | 92 |
| A parcel is written before its handler returns | | 15 / 14 | 40 | 90 |
| Netty's older allocator, or huge pages (both within the noise, dropped) | | 14 / 14, 14 / 13 | 37, 38 | 79, 88 |
| Offers step aside for parcels | e0f564e | 14 / 12 | 36 | 65 |

On a quiet 32-core machine, in turn, three runs each:

| Commit | Rate | p50 | p99 |
|---|---|---|---|
| ddb0321 | 10,000 | 61, 61, 58 | 100, 92, 82 |
| e0f564e | 10,000 | 30, 28, 29 | 41, 40, 42 |
| e0f564e | 30,000 | 43, 40, 44 | 62, 57, 65 |
| 95db537, in another sitting | 30,000 | 46, 40, 38 | 67, 58, 57 |

**Parcels** keep the link's session and numbering, so a lost one is noticed as before, and opening one is always right. That leaves one
new path, for the case in which a relay has nothing to add. A second transport of blocking sockets would also have skipped Netty, which is
now two fifths of a hop. It was not built, since it would repeat TLS, dialling and failure detection.

**Offers had to leave the votes' frames**, or every relay would still have read those. An offer that only confirms a decider's progress now waits for
the heartbeat. One with new takes must be read at every hop, and the parcels behind it were held to its pace: the p99 of the way up was 45 ms.
Waiting 1 ms at each hop lets them pass, and made it 22.

**Thin rounds** cost processor time, and on 12 cores they lost. They are kept for the machines that have it, where they gained 20 ms. Only a writer
with 32 puts in a request ignores its server's advice, so Quaymark's many slow writers batch as before.

**An upgrade** of 12 servers from ddb0321, one at a time under `corridor` at 300 a second, had no violation and a longest wait of 391 ms, and parcels were
passed afterwards. That was done by hand; `ParcelsTest` covers a neighbour that knows none.

**With G1**, as on separate machines, a relay's pause took about 10 ms, because it copied what start-up had left in each of its first 15 collections.
Promoting after two (f06a778) cut all servers' pauses from 1,690 to 1,050 ms in 15 s, and the p99 from 89 to 71, in one run each.

## Long routes

Shares and notices that have three or more hops to go the same way travel as a *parcel*: a frame with a fixed label, which a relay's network
thread rewrites in place and sends on unread. It counts in each link's session like any frame. A relay opens it instead if its engine is busy
or if it has messages to add. News of a short round never travels so, since it must
follow the offers. From eight hops on, a coordinator spaces its rounds by 75 µs a hop.
