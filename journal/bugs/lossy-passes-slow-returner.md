# A `lossy` passes a client that returns slowly from a change

**Open.** An independent model tester saw 8 of 39 takes passed, whose client needed 2.5 s to follow a redirect.

**Cause.** A change waits only 1 s for redirected streams.

**No fix has been built.** The next to try is to count a redirected lane as unknown until it returns or its lease ends.

**Test.** The fault script `lossy_passes_slow_returner.py`.
