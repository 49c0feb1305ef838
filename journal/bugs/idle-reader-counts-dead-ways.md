# An idle reader's dead ways added up

**Found by** an independent model tester of ec55949a, which caused it. Beside a writer of large values, a reader's fourth dead way cost it 10 s, in all three libraries.

**Cause.** Each way that is left during a large put makes the next wait longer. A reader counted its connection's puts too.

**Fix.** Only a writer counts. By reading, an idle one still does, until its next answer.

**Test.** `idle_reader_counts_dead_ways`.
