# When a shard takes a turn

## Problem

A record costs three fsyncs and four messages whatever it holds. On small machines that is about 2 ms of CPU, so a record for each request
would use a core at 500 requests a second. A fixed tick avoids that, but adds half a tick to every hop of a quiet shard.

## Choice

After a turn that logged something, the next waits for the larger of:

- 0 at up to 1,000 inputs a second, rising to 2 ms at 9,000;
- while a record is uncommitted, a third of the usual commit time, and at most 5 ms (3 ms before 22ae488).

The second term costs a lone closed-loop client nothing, since it has no record outstanding when it sends. It also grows by itself when
the machine is short of CPU. Commits are never paced: answers leave at once. During a gap, inputs do not wake the thread.

The constants come from the costs above, not from a search. [Pressure](pressure.md) has the rules that were later measured against this one. With it, at bde1911,
Quaymark at 2,000 puts/s on 9 servers at three sites had p50 18 ms and p99 79 ms, on a machine at load 60.

## Frames

At first a turn that only sent frames was paced too, which cost a busy relay up to a gap at each hop. Since a9b43af only records are, and
the network thread takes the turn of a sleeping shard itself. `speed.md` has the figures.

## Batching

A message or an fsync costs far more than what it carries, so each shard works out one *gap*, and everything that gathers does so for a multiple of it.
The gap is a commit's time, up to 10 ms, on a machine that is short of idle cores, and a third of that with cores to spare. It is at least 2 ms on a shard with 9,000 inputs a second.
For clients alone it also grows with the engine's work, to 10 ms when that takes 60% of the time.

| What waits | For up to | Never waits |
|---|---|---|
| A shard's next record | 1 gap | On a quiet shard with no record outstanding |
| Steps and frames between records | A quarter, when cores are short | With cores to spare |
| A writer's next request, on the server's advice | 2 gaps | A caller that waits for each answer. A fast one waits only for about 32 puts. |
| Answers to a reader in full flow | 6 gaps | A reader that is short of takes; answers to puts |
