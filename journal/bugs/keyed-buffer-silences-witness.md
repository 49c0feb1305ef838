# A keyed buffer silenced a witness

**Found by** an independent model tester of backups and recovery.

**How it showed.** A rolled-back shard served, and a completed put fired again, though a neighbour's copy knew of the later state. That copy logged a `NullPointerException` each second.

**Cause.** A copy without a leader reads revisions from records that it has not applied. A keyed buffer's records recall values from the state, and `RevisionScan` read them without one.

**Fix.** `RecordReader.scan` reads any record of a log or a snapshot without a state, by leaving out the values. Every reader of those that has no state uses it. It costs nothing.

**Tests.** The simulator gives every committed record to `RevisionScan`, as it does to the state, so `KeyedTest` covers this. On real servers: `faults/no_silent_loss/keyed_buffer_silences_witness.py`.
