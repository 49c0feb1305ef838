# The load generator's pauses and cost

**Problem.** At 800,000 puts a second on 32 cores, Quaymark completed with a p99 of 115, and *held* needs 100. `bench` stood still for 27 ms every 1.5 s, which alone is over 1% of the time.

Half of each pause went into scanning old objects. Readers keep about a second's takes open, which is millions. Each lay in an old slot of the Java library's `Window`, and referred to its young call.

| Change | Without | With |
|---|---|---|
| Calls lie in one array beside the slots, and an outcome that comes in order never enters its slot. One run each on 32 cores. | Scanning 10 to 14 ms, pauses 27, p99 115 | 6, 22 and 98, which is held |
| `bench` inlines as the JVM usually does. Side by side at 25,000 on two cores. | 3.3 s of processor time in 13 s, and 5.6 s of compiling in all | 3.0 and 8.5 |
| Messages of up to 128 KiB are encoded and parsed in the thread's own array, in servers too | 16 KiB allocated for each at both ends | None. Not timed by itself. |

The host took more from the run without the first change, so the p99's fall is not shown to be all its own.

## What was not kept

| Idea | Why not |
|---|---|
| The parallel collector for `bench` | It cost the same. |
| [A message's pieces go straight to the socket's buffer](attempts/pieces-skip-the-queue.patch) | It would save a copy, or about 1.5% of a server's time. But a small message would wait behind 100 KB of another stream's, and not 16. |
| Touching the survivors' and the old generation's pages ahead | A process's first pauses under load spend up to 270 ms in the kernel on fresh memory, and none on memory that the machine has used before. Garbage cannot reach those pages without such a pause. |

## What gives out next

At 800,000 the servers took 19 µs a put and `bench` 9, with 6.5 cores idle, the busiest engine at 70% of a thread, and 1.4 GB/s to the disk.
The servers' profile is flat: engines 32%, the loop 23%, clients' threads 23% and the disk's 14%. Its largest entries are `send` with 7% and `fdatasync` with 6%.
A cluster that has fallen behind meets [the disk](shorter-logs.md) first.
