# Repeats from merged backlogs crawled

**Found by** an independent model tester of storage.

**How it showed.** 20,000 takes from three merged queues took 0.1 s, and their repeats 23 s.

**Cause.** Each repeat loaded the whole chunk of its item through a cache of two, and the takes went round three.

**Fix.** `Repeats` looks ahead. If the next items lie in more than two chunks, it reads about 1 MiB of them at once, chunk by chunk. A larger cache would only have moved the cliff.

**Tests.** `SealedOutcomesTest.repeatsFromMergedBacklogsDoNotReadAChunkEach` and `faults/progress/merged_backlogs_repeat_crawls.py`.
