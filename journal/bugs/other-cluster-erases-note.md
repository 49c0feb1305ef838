# A run at another cluster erased the note of `take`

**Found by** an independent model tester of the clients (`faults/exactly_once/other_cluster_erases_note.py`).

**How it showed.** `take` noted the lines that it had written in an outage. The same command ran against a second cluster, and then wrote them again at the first.

**Cause.** A note was known by port and name alone, and the second cluster looked like the first made anew. The digests of `put --seq` had the same flaw.

**Fix.** `opened` carries the cluster's id, which is part of each note's name. A note that 0.2.0 left is still read.

**Cost.** A field in `opened`, and `clusterId()` in the Java client.

**Test.** `WrittenItemsTest.aRunAtAnotherClusterNeitherUsesTheNoteNorErasesIt`.
