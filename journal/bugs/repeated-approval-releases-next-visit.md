# A repeated approval released a container's next visit

**Found by** an independent model tester of 0.5.0, who used `examples/release` as a template.

**How it showed.** Customs approved visit 1 twice. The carrier alone then released visit 2.

**Cause.** The `join` did what it promises: the spare approval opened a new group of its key. The example's key was the container, which names less than an approval is about.

**Fix.** The key has the visit. The spare approval waits for a second partner of visit 1, and is escalated at the deadline.

**Test.** `faults/faithful/repeated_approval_releases_next_visit.py`, which on 0.5.0 pairs visit 1 with visit 2.
