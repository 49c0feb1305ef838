# Runs of steps on 80 small machines

**Question.** With runs of steps, one 32-core machine held Quaymark at 520,000 puts a second. On 80 two-core machines, 0.2.0 stopped near 400,000, because the hottest cut connector's
coordinator sent each item four times through tunnels that use its own cores. Loopback has no such cost, and no real round trips for TCP's congestion control.
Is that machine still the limit, and is it the server or the tunnels? Fewer machines cannot tell, since the mean machine is then the limit.

**Answer: no. The limit is now the uplink of the hottest uncut connector's leader.** One cluster ran e9daae3 at three sites with TLS, with nine load machines of eight cores.
Each rate ran once, for 40 s, with no violation. Times are in ms.

| Offered | Warm-up | Completed | p50 | p99 | `manifest`'s p99 | `clearance`'s | `gate`'s worst |
|---|---|---|---|---|---|---|---|
| 400,000 | 70 s, cold | All | 32 | 4,112 | 5,079 | 126 | 101 |
| 600,000 | 50 s | 568,000 | 40 | 30,933 | 36,176 | 1,712 | 5,407 |

- At 400,000, seven load machines had a p99 under 80, and one 141. The ninth's was set by a `manifest` that was 6 s behind when the warm-up ended, and caught up 20 s later.
- At 600,000 no machine used over 1.5 of its two cores, and no server over 0.67.
- The hottest `manifest` is offered 52,000 puts a second. Its leader sent 107 MB/s, with megabytes unsent on every connection, and lost 0.27 of a core to its host. With feeds it would need only 54 MB/s.
- **Its feeds lapsed 172 times.** During a lapse or a trial the leader sends each item to the readers too. Its records then queue on the way to the followers, so the feed is late again.
- The connections to two load machines had round trips of 40 to 200 ms. They received 100 to 155 MB/s before duplicates, so their own tunnels may be full. Use twice as many next time.
- The balancer made 335 moves in the two runs, and still made about one a second while they were measured.

**Wrong guess:** that the cut connector's coordinator would give out first. It completed all of its share at 600,000.
