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
