# Crowds of clients

**Problem.** Ten Quaymarks have 12,000 clients, 1,333 for each of nine servers. At 120,000 puts a second most of them get an answer every 50 to 500 ms, so a message carries
one or two items. The batching that suits 1,200 busy clients does nothing for them.

On 32 cores a put cost the servers 134 µs: 53 on the clients' threads, 40 in engines, 23 on the loop and 13 on the disk. It cost the load generators 62. The profile was flat. By a count from
the workload's rates there are about 185,000 messages a second, so each costs its two ends about 70 µs. Threads waited for a core while six cores were idle, and a put passes a dozen threads.

```
benchmarks/cost --workload tenfold.yaml --rate 120000 --each-site 20 --warmup 30s --duration 26s --kill 20 --seed 1
```

`tenfold.yaml` is Quaymark's workload with ten times the copies.

## The changes

These figures are from smaller copies of the workload on four or six cores of an overloaded machine. Each is one run, so only shares of a profile and counts are firm.

| Change | Why | By itself |
|---|---|---|
| A stream's grace before a ping shrinks by a tick with each answer, and an answered ping restores it. | Busy streams never ping, so they gained nothing by leaving a silent server 0.8 s later. | Not measured. |
| `bench` works out routes once for all copies, and a part keeps only the samples that it sends. | It did so at each writer's first put, on a network thread. | That was 16% of its warm-up. |
| Dials skip gRPC's search for its statistics library, and its thread for name look-ups. | They were done for each channel. | Those threads were 13% of connecting; some of that work moved to the loop. |
| Java sessions sleep until their next deadline. | Each was ticked 40 times a second. | Ticks fell from 5.2% of the load generator to 2.9%, at half the rate. With the two rows above, `failover_many_clients` went from 10 to 15 s to 8.3. |
| A loop with long cycles accepts for as long, up to 40 ms. A throwaway name says `done` every 2 s at a crowded server. | It took 2,000 clients 6 s to come back. | Together, 8.3 s to 6.6, which is within the noise. |
| Network threads of a crowd wake at most every 1.5 ms. Readers' items gather if they are up to four periods apart, each from its own first item. `bench` collects before the load. | Wake-ups were a fifth of the clients' time. All gathered answers left in one burst, ahead of puts' answers. | Together: clients 127 to 94 µs a put, their wait for a core 229 to 90, the servers' threads' wait 140 to 79, and a typical second's p99 150 to 85 ms. |
| One of a crowd keeps a connection to the likelier successor, and dials no other while that has yet to answer. | 1,250 clients made 1,800 dials in a failover, 800 of them in vain. | About 45 dials. All were back after 1.1 s instead of 1.8, but the longest wait fell only from 2.1 s to 1.9. |
| An idle part's report is kept until it has news. | Gauges and the balancer walked every end each second. | Not measured. The walks were about a fifth of an idle server's 0.045 core. |

Quarter Quaymark at 15,000, with and without the changes to servers and ticks, side by side: 124 against 127 µs a put at the servers, and 45 against 47 at the load generator.

## What failed

| Try | Result |
|---|---|
| The first pause between wake-ups let Netty go on to its own wait. | Netty skips the sockets if a task has come meanwhile, so a steady flow of tasks would starve them. It now polls after each pause. |
| No uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), since the compiler takes 30 to 40% of a survivor's time after a kill. | It still took 32%, and the waits were no shorter. |
| Connections ready to both other copies. | The longest wait on 32 cores was still 1.3 s. So the guess that dialling is most of a failover was wrong. |

## On 32 cores

| Build | p99 of a typical second | p50 | Connected in | Longest wait at a kill | Idle cores |
|---|---|---|---|---|---|
| With rarer pings alone | 148 ms | 53 ms | 5.9 s | 1,737 ms | 6.5 |
| With spaced wake-ups, and two settings that were not kept: both standbys, and frames 2 ms apart | 114 | 46 | 6.2 | 1,344 | 9.4 |
| Without those two, and with a third of the writers' gap in a crowd. Kept. | 121 | 26 | 4.6 | 836 | 6.4 |
| The same with eight collector threads for four. Not kept. | 112 | 30 | 4.6 | 1,155 | 6.4 |

None held. The shorter gap brought calm seconds down to a p99 of 61 to 86 ms, but the busiest engines rose from 64% to 76%, and other seconds reached 250 to 920 ms. Those were not explained.
The last two rows also have half an hour of other changes.

Two more runs lost 6 and 8 cores to the virtual machine's host, and had a p50 of 90 and 172 ms. That may have been the backing of fresh pages.

**What is left.** A calm second's tail is made of cut steps. The cluster also has a collection of 20 to 28 ms about every second.
After a kill, the sockets close in 0.1 s and the new leader has built its 300 parts by 0.3 s. Then one server opens 1,333 streams, renegotiates every cut region and catches up, in code
that is being compiled again. No single part of that is over a tenth. Streams and an engine that stand ready at a follower would remove most of it.
