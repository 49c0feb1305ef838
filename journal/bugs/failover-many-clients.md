# With 6,000 clients on four cores, puts wait tens of seconds after a kill

**Found by** an independent model check of earlier work ([client-failover](../client-failover.md#a-crowd-on-four-cores), `faults/progress/failover_many_clients.py`).

**How it shows.** Three servers and the load generator share four cores, at 10,000 puts a second. One server is killed. The shard is led again at once and most puts
take a few hundred milliseconds, but the longest wait grows for as long as the load lasts.

**The guess** was a collapse: clients that suspect a busy server and reconnect, repeated elections, or rounds that are given up and planned again. None was found.
Each row is one run on four pinned cores of a shared machine, whose load average was between 30 and 220. So only large differences mean anything.

| Run | Completed of those offered | Longest wait | Backlog |
|---|---|---|---|
| As the script has it, three times | 6,075; 7,892; 6,513 of 10,000 | 55; 30; 44 s | Grows. In two of them it had begun before the kill. |
| No fault under load: the server was killed before the clients came | 9,477 of 10,000 | 33 s | Grows |
| The kill, at a fifth of the rate | 2,003 of 2,000 | 3.9 s | Gone after 8 s |
| The kill, with a client patched to ping after 4 s instead of 200 ms | 9,982 of 10,000 | 10.6 s | Gone after 20 s |

- In the last two runs there was one new term, and at most 105 rounds were aborted. Within about 5 s all clients were back, and the counts of streams, redirects and aborted
  rounds then stood still. The count of streams also settled in the first three.
- The loop of the survivor with 3,900 streams took 0.8 of a core, with 0.3 to 0.6 of the four cores idle, and a profile did not show it waiting for sockets. The load generator took 1.2 to 1.7 cores.
- That profile is flat. The engine's turns are about a quarter of the loop's Java samples, and most of the rest reads and writes small messages.

**Cause.** Two servers on these cores cannot carry this load, with or without a failover. Pings are a large part of it: each reader whose takes wait sends five a
second, which is more messages than the puts. They do not feed on the delay, since a quiet stream is pinged less often, not more.

**Not changed at first.** Rarer pings did not meet the script's 5 s, and every reader would be slower to leave a paused server. Pinging once for all the sessions
of a process would help, but it is work on speed.

**Test.** The script, expected to fail.

## The server sets the pace of pings

With 6,000 clients at ten puts a second, three servers took 1.9 cores and the clients 1.0. The same 780 connectors without clients took 0.2. So pings alone used most of the four cores.
A profile under load also showed the feedback that the first look had missed. Each client that suspected the busy leader built a channel to the dead server. And a first opening dialled
another server at its first tick and every 75 ms after that, which cost more than the openings themselves.

| Option | Why or why not |
|---|---|
| One ping for all the connections of a process | Not built. It helps a load generator, and not 12,000 services. |
| Each client backs off while it is idle | Not built. A put waits for its slowest reader, so small clusters would lose their failover of half a second, for nothing. |
| Idle clients wait at a follower for news of a new leader | Not built. It needs no pings, but doubles the connections. |
| The server names the gap, for 2,000 pings a second in all, from 200 ms to 1 s | Chosen. Nothing changes up to 400 streams. At 2,000, a client suspects a silent server after 1.2 s instead of 0.4 s. A kill closes the socket, and is seen at once. |

With it, a bare ping no longer wakes the shard, and the Java client makes neither of those dials. The three were measured only together. Each figure is one run on four cores of a machine
with a load of 20 to 130.

| | Before | After |
|---|---|---|
| Cores of the servers, with waiting clients (`benchmarks/idle`, but profiled) | 1.87 | 0.62 |
| Cores of those clients | 1.03 | 0.35 |
| From the first opening to the first second of load | 20; 22; 20 s | 11; 15; 15 s |
| The script's longest wait, with and without a profiler | 47; 52 s | 10; 15 s |
| Its backlog | Grows | Gone about 15 s after the kill |

**Left open then.** The compiler's threads take 30% of each survivor's time throughout, and a backlog forms in the warm-up, before the kill. The Java client spends 13% of its time
in ticking every session 40 times a second. `Coordinator.watch` walks all undecided rounds every 10 ms, which is 2 to 4% of a server that is behind.

**Fixed** by the changes in [Crowds of clients](../crowds.md). On four quiet cores the longest wait was 3.9, 3.9 and 2.9 s. That is still over the 2 s of a failover, and on an overloaded
machine the warm-up's backlog still fails the script (9.8 s).

## The new leader had no time for steps

At the script's rate the backlog is there before the kill, and hides all else. So these runs have its 6,000 clients at 1,000 puts a second, on three cores of a machine with a load of 40 to 70.
Half a core was idle before the kill, and a put still waited 4.2 to 5.6 s. A plain queue on the failed shard waited 3.7 s, though that was led after 0.6 s and all clients were back after 1.5 s.

The profile was flat again, but a log of each turn showed a stall. A turn fires for 2 ms, whatever waits, and between turns the loop spent 20 to 270 ms on sockets and other input. So steps had about a tenth of the time,
and over 200 parts stood in line for more than 1.5 s. A part that was preempted in its slice passed for busy, and all of those shared one slice a turn.

**Attempt.** Quiet parts may go round once in a turn, and busy parts then for as long again. The second version limits that round to the pause before the turn ([the patch](../attempts/parts-go-round-after-pause.patch), with its test).
Each figure is the longest wait of one run.

| The round's limit | Puts a second | Without it | With it |
|---|---|---|---|
| None | 1,000, under a profiler | 5.6 s | 3.9 s |
| None | 1,000, with turns logged | 4.2 s | 3.1 s |
| None | 7,500, which these cores cannot hold | 11 s | 23 s, on a busier machine |
| The pause | 1,000 | 3.9 s | 3.2 s |
| The pause | 5,000 | 4.8 s | 6.0 s |

It emptied the line, but no run met the 2 s. At both higher rates it was worse, and the median before the kill had doubled, perhaps since a step's messages wait for longer turns. So it was undone. It has not been run on quiet cores.

Of those 3.1 s, 1.4 went to the election, building the parts and a collection, and 1.3 to the first turns of 400 parts. The cores were never more than a twentieth idle then in the profiled runs, and the compilers took over a third of them.
