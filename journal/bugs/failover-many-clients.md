# With 6,000 clients on four cores, puts wait tens of seconds after a kill (open)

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

**Not changed.** Rarer pings did not meet the script's 5 s, and every reader would be slower to leave a paused server. Pinging once for all the sessions
of a process would help, but it is work on speed.

**Test.** The script, expected to fail.
