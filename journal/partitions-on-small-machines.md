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
