# BBR stalls a busy link every ten seconds

**Problem.** A profile of one hot connector had 3.5% in TCP's pacing, which showed that the test machines' default congestion control is BBR. When BBR's least round trip is 10 s old,
it sends four packets a round trip for 200 ms. On loopback that is ample, so no run on one machine shows it: the sites' delays are in a proxy, outside TCP.
Between machines it would hold up 2% of a busy link's time, which is enough to set the p99. It is a suspect for the p99 of 237 ms on 80 machines, but **no cluster has been run to confirm that**.

## Options

[attempts/bursts.c](attempts/bursts.c) sends a burst every 4 ms for 24 s, over one connection whose packets have a round trip of 10 ms. Cells are the p99 and the longest of a burst's way, in ms.
Each is one run on a busy machine, whose noise reaches about 30 ms.

| MB/s | MTU | Loss | BBR | Reno | BBR, started afresh every 5 s |
|---|---|---|---|---|---|
| 10 | 1,500 | | 118, 210 | 11, 16 | 7, 12 |
| 25 | 9,000 | | 47, 204 | 15, 28 | 7, 11 |
| 50 | 60,000 | | 11, 18 | 12, 33 | 7, 12 |
| 100 | 60,000 | | 131, 185 | 14, 38 | 7, 13 |
| 10 | 1,500 | 0.1% | 176, 214 | Not done after 40 s | 16, 24 |
| 1 | 1,500 | 1% | 84, 139 | 181, 261 | 20, 33 |
| 25 | 60,000 | 1% | 28, 55 | 48, 69 | 21, 36 |

Reno was built first. The rows with loss showed that it would break links on which the system's own choice works. On loopback it saved no processor time that two pairs of runs could show.

**Chosen: `BbrRenewal`.** To the network it is much like a new connection every 5 s. It needs no timer or privilege, and leaves other algorithms alone.
Its cost is that BBR's start-up probes harder than its steady state, so a link that is full gets a longer queue for a few round trips. That was not measured.

Only servers do it. A client that puts more than four packets a round trip from a machine with BBR still stalls.
