# Saved puts killed servers that restarted with smaller heaps

**Found by** an independent model tester of the memory fixes, by reading `Spill`.

**How it showed.** 300 puts of 1 MB waited at high inputs under heaps of 6 GiB, and all servers restarted with 256 MB. All three ran out of memory in one of the tester's two runs.
The script then counted deaths too early. With that corrected, one died in the one run before the fix.

**Cause.** `Spill` moved items, kept takes and cells to disk, but not the values of saved puts.

**Fix.** It visits those too. They stay out of `Ledger.forEachValue`, since `Sharing` and `Spill.leastHeapBytes` subtract what that gives from sums that leave them out.

**Tests.** `SpillTest.savedPutsGoToDiskToo`; `faults/isolation/saved_puts_crash_smaller_heap.py`.

**Cost.** Such a put is read from disk when it is restored or fires.
