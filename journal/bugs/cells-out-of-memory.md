# Cells that grew killed the servers

**Found by** an independent model tester of the limits (`faults/isolation/cells_out_of_memory.py`).

**How it showed.** 700 variables each held a small value and were then given one of 2 MB. Servers with 512 MB heaps died at about 240.

**Cause.** A cell was held back only while it was empty. Blocking a full one would also have stopped its readers.

**Fix.** On a closed shard a cell tells the automaton the largest value that it takes: as much as it has, or 256 bytes. A step that would give it more
counts as none, and is looked for again when there is room. Offers carry the figure across a cut. Such a cell is no reason to lose an item.

**Cost.** One more field in an offer.

**Test.** `MemoryTest.cellsStopGrowing…`, whole and with a cut on either side.
