# The tail of a crowd

**Problem.** `tenfold` completed 150,000 puts a second on nine servers and 32 cores, but with a p99 of 173 to 643 ms while eight cores were idle. [Two guesses](frames.md#why-tenfold-still-misses-150000) had been wrong, so this time each wait was measured.

## Where the time goes

Histograms were put at each hand-over, in all processes, at 44745ba7. One run, 14 s after 22 s of warm-up. The host took 0.3 cores.

| Wait, in ms | p50 | p99 |
|---|--:|--:|
| **A put of `manifest`**; `dispatch`; `berthing` | 30; 31; 30 | 99; 92; 93 |
| **A put of `clearance`**; `gate`, which are cut | 64; 72 | 171; 203 |
| From when it is due until `bench` makes it | 1.4 | 24 |
| The writer's gap | 0 | 7.2 |
| A request in the engine's inbox | 1.8 | 12 |
| A frame in the engine's inbox | 1.4 | 11 |
| A turn | 1.3 | 9.6 |
| A record, from Raft's proposal to its commit | 11 | 22 |
| Of that, a write with its fsync | 1.1 | 6.0 |
| The same record, until the engine answers | 14 | 28 |
| A cycle of the loop | Under 0.1 | 3.7 |
| An answer, until a network thread has it | 0.9 | 5.6 |

| Threads | µs a put | And waiting for a core | The busiest |
|---|--:|--:|--:|
| Engines | 41 | 11 | 86%; the idlest had 58 |
| Servers' network threads | 29 | 19 | Under 31% |
| Loops | 18 | 13 | 32% |
| Disk | 10 | 19 | |
| `bench` | 41 | 73 | 19% |
| The proxy | 6 | 8 | 31% |

| A young collection | How often | Pause | Copying | Scanning old cards | Waiting for the last thread | Copied |
|---|---|--:|--:|--:|--:|--:|
| A server, 4 threads | Every 6 s | 24 | 15 | 5 | 1 | 8 MB |
| `bench`, 23 threads | Every 17 s | 54 | 16 | 4 | 9 | 5 MB |

What follows from it:

- **The proxy is innocent, and so is the commit.** A third of the leaders are 10 ms from their nearest follower, and each of a record's hops waits about a millisecond for a busy thread.
- **The slowest 1% are cut steps that meet a collection.** Some server is collecting for 4% of the time. A cut step needs three leaders, and an engine that is 85% busy takes several times the pause to catch up.
- **The engines are short of time, though the machine is not.** Their profile is flat: no class has over 9%. The code takes a tenth as long in a hot loop, so it is probably waiting for memory.
- **Monitoring stopped each engine for about 10 ms, twice a second**, by its share of the profile. The meter also kept eight seconds of whole reports, which every collection copied.

## Options

Settings were switched every 10 to 16 s within a run, so each cell is one such stretch, with p50/p99. A run's first stretch is always its worst, whatever the setting: the default went from 36/179 to 28/83 in a minute. So differences of 10 ms mean little.

| Change | At 150,000 | At 200,000 | Servers' µs a put | Verdict |
|---|---|---|---|---|
| Records 10 ms apart and frames 2.5, as under full pressure | 30/117 to 34/104; 28/83 to 31/82 | 36/109 | 5% less | Kept, for an engine that many requests keep busy |
| Frames 5 or 10 ms apart | 32/89 | 37/108; 35/107 | Up to 6% less | Cut steps lose as much at the median. |
| Writers' gap of 13 ms for 7 | | 40/126 to 38/117 | 3% less | Kept |
| That, and readers gather for 100 ms | | 37/108 to 37/96 | 5% less; 14% fewer packets | Deliveries would pass their 200 ms. |
| Network threads wake every 3 ms for 1.5 | | 37/108 to 38/98; 40/126 to 38/125 | 4% less; a tenth fewer switches | Kept |
| Copies apply records beside the loop | 31/82 to 31/86 | | 3% more | The loop's p99 fell from 3.5 to 0.7, to no avail. |
| Copies apply 2 MiB at a time for 0.5 | | 37/108 to 36/104 | 3% less | A takeover would wait for it. |
| Reports in pieces of 32 parts, and only counts kept | | | | Kept. A server's pause went from 24 to between 19 and 23. |
| Eight collector threads in `bench` | | | | Kept. Its median pause was 26, 30 and 59, for 51 to 54. |
| Generational Shenandoah everywhere | 47/386 | | 9% more | Its pauses were under 2 ms, but `bench` fell 130 ms behind. |
| The parallel collector | 29/125; 31/83 under pressure | | | Pauses of 19 ms and more of them. Its full collections would cost leads. |
| Fifteen servers, for engines half as busy | | 92/476; 51/160 | 8% more | Threads waited twice as long for a core. |

**Wrong guess:** that the meter's reports were most of what a collection copies. They were a fifth at most.

## The result

It still misses. These are whole runs of 20 s after 40 s of warm-up, at 17b76b68, which also has a balancer that may move small parts. One run each, one after the other, and no violation.

| | p50 | p99 | By second | Deliveries' p99 | Servers' µs a put | Their pauses | The busiest engine |
|---|--:|--:|---|--:|--:|---|--:|
| As kept | 38 | 111 | 89 to 141 | 178 | 102 | 26, of 19 ms | 95% |
| With [a young generation twice as large](attempts/larger-young-generation.patch), and eight collector threads | 37 | 185 | 201 to 251 for five seconds, and then 80 to 118 | 256 | 102 | 19, of 16 ms | 92% |

The second's bad start was not explained, and it costs over a gigabyte for each server, so it was not kept. The build before all this had p99s of 156 and, for 5 s, 94 in the runs above. Hosts differ by as much as the builds do, and the two were not run in turn.

**The bottleneck is the busiest engine's one thread.** It is 92 to 95% busy where the mean is about 75, so it is slow to recover from any pause. At 200,000 it was at 94 to 98%: most stretches had a p99 of 96 to 137, but in one run `gate` fell 4.6 s behind.

Evening the engines out would give a fifth. By reading, the balancer sees too small a difference. It takes a turn's time from the clock on the wall, which includes waits for a core, and a thread that often sleeps has more of those. The threads' own processor time would show it.
