# A region whose votes took over 3 s never stepped

**Found by** an independent model tester of the core. With 40 hops between sites 80 ms apart, a put and a take waited for ever on a healthy cluster. 0.2.0 has it.

**Cause.** A coordinator gave up each round after a fixed 3 s, and ignored the vote that came just afterwards. A participant whose disk took 3 s did the same.

**Fix.** The wait is for each fragment: three times its slowest recent vote, or its quickest ever, and 3 s at least. A vote that comes too late counts, as the wait that it
missed, so the wait trebles until votes fit. A silent fragment teaches nothing, and a lost link ends a round at once, as before.

**Failed attempt.** At first a slow vote was forgotten only at a later one. Stalls with idle time between them then trebled the wait each time. It now expires by the clock. Remembering the latest vote for good had the same fault.

**Cost.** The first step on such a route loses a round or more, also after a change of leader. For 36 s after a participant's disk has stalled, a round waits 9 s for it,
and each further stall in that time trebles both. Its reserved room is released as early as before.

**Test.** `SlowVotesTest`, and `faults/progress/long_region_never_steps.py`.
