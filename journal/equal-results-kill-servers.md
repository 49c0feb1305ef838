# Equal results behind split buffers ran a server out of memory

**Found by** an independent model tester of [the fix for equal items](equal-items-strand-at-barrier.md) (`faults/equal_results_kill_servers.py`).

**How it showed.** Twelve connectors each gave 1 MB to 60 equal transformers before a cut. A server with 256 MB died.

**Cause.** That fix counted equal values once, also those that expressions had computed. Each is still copied across the cut.

**Fix.** A step that computes more than its heaps allow has its results counted one by one again.

**Test.** `MemoryTest`'s fan of 20 transformers has equal results again, as it had before that fix.
