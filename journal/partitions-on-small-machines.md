# Partitions on 80 small machines

**Question.** Eighty two-core machines [held 600,000](release-on-small-machines.md) while the mean server took half a core, and then the two hottest connectors gave out.
Partitions divide those. What do the 80 hold with `keyed`, and what gives out next: the mean machine's cores, its uplink, a few slow machines, or the balancer?
One machine cannot tell, since its one disk is the limit near 600,000, and its loopback costs nothing for each packet. Fewer machines cannot, since each would have other numbers of clients and neighbours.

Each run had three sites (4, 10 and 12 ms), TLS and default settings. Load came from 42 machines with four cores. None had a violation. Times are in ms.

## With partitions alone

At e3b5be58, `keyed` was offered 1,500,000 for 50 or 60 s, after 60 or 70 s of warm-up. **All of it completed each time, but it was not held.**

| Balancer | p50 | p99 | `manifest`'s p99 | `clearance`'s | Most MB/s that a server sent |
|---|---|---|---|---|---|
| On, from a new deploy | 37 | 1,860 | 98 | 11,665 | 127 |
| On, again | 37 | 1,696 | 155 | 6,259 | 108 |
| Off from 50 s on | 46 | 9,306 | 8,651 | 19,268 | 122 |

- The mean machine used 1.15 of its two cores: 0.53 in the server, and the rest in the kernel and its tunnels. It lost 0.15 more to its host, and some lost a whole core.
- It sent 66 MB/s in 3,200 packets a second, which is 3.5 KB a put against a floor of 2.6, and wrote 48 MB/s.
- Most load machines saw a p99 of 100 to 150. The seconds came from a few partitions of `clearance`. By arithmetic, 1,024 places at 12,000 a second allow 85 ms until a place is known to be free again, and the median put there took 58.
- The balancer made 250 to 330 moves in each run's first minute, also where it had balanced the same load just before.

**Wrong guess:** that those moves caused the tail. Without them it was five times as long, since the machines that lose a core to their hosts change from minute to minute.

A first run at 1,000,000 is void. Six of the 42 `bench` processes gave up, since all deployed everything at once and a server refused them as busy.

## With a cut item logged once, own framing, and a balancer that counts bytes

**Question.** Those three changes have run only on one machine, or in a model. Do they bring `keyed` within its waits at 1,500,000, and if not, what is held? Does Quaymark itself now pass 600,000?

One cluster ran 95b4b302, each rate once for 60 s. **All three rates completed, and none was held.**

| Workload | Offered | Warm-up, s | p50 | p99 | Worst client's p99 | Mean machine's cores | MB/s sent: mean, most |
|---|--:|--:|--:|--:|--:|--:|---|
| `keyed` | 1,500,000 | 140 | 35 | 5,177 | 22,807 | 1.15 | 56, 86 |
| `keyed` | 1,100,000 | 70 | 31 | 111 | 406 | 1.04 | 41, 83 |
| Quaymark | 800,000 | 70 | 28 | 2,441 | 3,899 | 0.91 | 30, 138 |

- At 1,500,000, the seconds came from one load machine that lost 2.75 of its four cores to its host. Without it the rate would still miss: `dispatch` had a p99 of 117, `gate` 229 to 279, and `clearance` 430.
- The servers sent 15% fewer bytes and wrote 29% fewer. **The mean machine's cores did not fall,** nor did its 3,150 packets a second. At 1,100,000 it took only a tenth less, so the cost is mostly for each packet and wake-up.
- `clearance`'s median fell from 58 to 48. A put to `gate` from site c has a median of 62 to 65, and of 55 at 800,000, where the round trips and commits need under 30. So its hand-overs queue, and they set the p99.
- The busiest server still sent 1.5 times the mean of all, and the balancer made 120 to 200 moves a minute. Its model had predicted 1.2 to 1.3, and about 60.
- In Quaymark, the seconds came from the hottest `clearance`. Its writer's machine lost 1.3 cores to its host, and it caught up before the end. The median load machine's p99 was about 55.

What is left to try: fewer packets for each server and beat, fewer hand-overs in a cut step, and a balancer that does not chase each change in a host's load.
