# What separate machines showed

Today's figures, commands and hardware are in `docs/real-machines.md`; [pressure](pressure.md) has how they were reached. The machines were virtual machines whose traffic goes through
tunnels on their own cores. The first sections are from when no more than 40 could be had.

| Runs | Commit |
|---|---|
| Power loss on 3 machines | 72a4c4e |
| Rates, kill and pause on 17; the guide | 12f9031 |
| Power loss on 17; rates and the 395 s run on 40 | 5c9c151 |
| Power loss on 40, the corridor, crowded machines | c5683dc |

## Clients that stayed away after a power cut

**Problem.** On 17 machines every shard had a leader 11 s after all lost power, and most puts had their answers by 19 s. A few
connectors stayed blocked for 22 to 33 s, and some until after the next cut, 38 s later: the longest wait was 67 s. With kill -9
this had never shown, because the kernel closes a killed process's sockets.

**Likely cause**, from reading the client and not from a trace. It pinged a quiet stream once. A machine that is back from a power cut resets a
connection only when it is sent something, and a reader has nothing more to send. The other copies redirect it to the same
address, which it believes it is connected to. So it waited until the stream was abandoned, and one absent reader blocks a whole
synchronous region. That wait is 10 s of ticks, which does not explain all of the 67 s.

**Choice.** Ping again every second, in all three clients (c5683dc for Java). Abandoning sooner was rejected on paper, since it
repeats a whole window at a server that is only busy. With the same two cuts 38 s apart, the longest wait was then 19.7 s, with no
stragglers. That run had 40 machines rather than 17, so it is not a clean comparison.

**Left.** The first answers come 10 s after the cut, and the last 9 s later. Why the clients take that long was not found.
1,200 of them shaking hands with cold servers, on one network thread each, was the guess; `failover.md` has what a profile then showed.

On 3 machines, the last restart also started 12 empty servers by mistake, which joined the cluster. The run drained with no violation.

## What limits Quaymark

**Wrong guess:** that the held rate would follow the completed rate. 17 machines complete 60,000 and hold only 5,000 of the rates
tried. The processor time hardly depends on the rate: machines were 8 to 27% idle at 10,000, and 3 to 22% at 60,000, since
batches grow with the load while the number of messages stays. On 40 machines at 60,000, in percent of one core, averaged over four minutes:

| Tunnels and the rest of the system | Server in all | Client connections | Peer connections | Log | Engine | Idle |
|---|---|---|---|---|---|---|
| 77 | 55 | 10 | 11 | 9 | 9 | 48 |

A step across sites needs several commits and messages in a row, and each queues for a core. At 5,000 its median is already 40 to
69 ms. So what stands in the way of higher held rates is the number of messages and of waits in a round, not the engine. No
tuning was tried here, and no rate was found that 40 machines could not complete.

**Cold servers matter.** 60,000 on 40 machines had a p99 of 243 ms in the servers' second minute, and 109 ms from their fifth on
(with another seed). The 20 s runs understate what a warm cluster holds.

**Handing back costs more than failing.** On 17 machines at 5,000, puts waited up to 1.9 s when two machines lost power, and over
3.2 s when their shards went back to the restarted servers.

Release 0.1.0's figures, each from one run of 20 s: 17 machines held 5,000 (p99 94), and had p99s of 132, 170 and 243 at 20,000, 30,000 and 60,000.
40 machines held 15,000 (79), and had 243 and 293 at 60,000 and 120,000. Over 395 s at 60,000 they had 109, with waits of 647 ms for a kill and 1,155 for a pause.

## A stall that only a real partition shows

A site of 1,000 servers was cut off for 30 s at e2626b8. Its shards were handed back 6 s after the heal, and a third of the load then stopped for 10 s.
The clients had kept their connections to that site, with unacknowledged bytes in them, and TCP's next attempt was 20 s away. The 10 s were the
client's own limit for a silent stream. The local proxy holds bytes instead of dropping them, so no test had met this.

Keepalives would have found the dead connection too, at the price of pings on every idle one. A client now forgets the connection when it leaves a
stream for its silence (c93abe6). In the next such run the shards went back with no pause in the rate, though a backlog hid the single waits.

In that run 9% of the load also waited out the whole cut. A machine had been killed 30 s earlier, so three shards had lost two copies, as the limits say.
The next run left 76 s between the faults, and two shards still waited. The catalog had changed leader in between, which probably restarted the minute before a repair.

## Eighty machines

**Wrong guess:** that 80 would hold twice what 40 do. 10, 20, 40 and 80 held 5,000, 20,000, 120,000 and 180,000 (ddb0321). The first doublings give more than
twice, since a machine's cost follows its connections and not its puts. The last gives less, since the hottest connector's share of the load does not shrink.

| Attempt at 240,000 on 80 | Commit | p99 of each run |
|---|---|---|
| Batching by pressure | ddb0321 | 913; 93 with the same seed on warmer servers |
| One rule for a writer's gap, native sockets, thinner rounds | e0f564e | 5,702; 7,275; 434 |
| Hubs kept away from the remote site ([placement](placement.md#a-hub-at-a-remote-site)) | Close to 8b54286 | 105; 4,293; 2,753; 90 |
| Steps fired between records | 42fab95 | 1,671; 12,583; 17,564 |
| Nothing that bears on the rate; another day's hosts | fd44dd8 | 7,963; 74; 93 |
| The same servers and seeds, with writers that keep at least 4 MiB in flight | fd44dd8 with that constant | 6,193; 770; 90 |

The second to fourth rows look like a loss, but the hosts had slowed too, and some runs shared them with a second cluster. Old and new code side by side on 40 machines each
differed little, with the new ahead at 60,000. Since then only runs made at the same time are compared.

In the failed runs that were looked at, one machine fell behind and the others had idle cores. Its profile was flat, and more than half of its time was outside
the server. So three designs were weighed, and none was built:

| Design | Why not yet |
|---|---|
| Readers are served by the other two copies | It would cut the leader's six sends of an item to three or four. But a take would then wait at two servers, and "no take waits" is a reason for `lossy`. |
| Move connectors by their traffic | It needs a running part to change shards with its ledgers. It would cure two hot connectors on one machine, but not one alone. |
| Place by a rate that the user states | Quaymark's hot connectors change with the seed, as real ones do. |

The ten-minute runs had p99s of 67 (ddb0321), 76 (42fab95) and 54 (fd44dd8). After the first two, a kill cost 594 and 585 ms and a pause 991 and 1,597;
[failover](failover.md#steps-that-resumed-long-after-their-shard) has the likely cause of the last.

The load machines' clocks drifted up to 74 ms apart, which showed as a late delivery in merged reports until they were set before each run.

## A thousand servers, again

Two faults of the earlier run on 40 machines were traced and fixed before this one. The minute before a repair started again with each leader of the catalog (72b820e).
And the servers in reserve all read and saved a change of the catalog at once, which starved the working server beside them (22a6e60). On 80 four-core machines
a kill then cost 473 ms where it had cost 2,441, and no leader changed without a fault.

With a shard on each of the 1,000 servers, 60,000 was not held (p99 33.8 s). That is the case for the reserve, measured at full size.
