# A rolled-back shard served while its witness had no leader

**What went wrong.** Only a neighbour's engine told a shard that it had been rolled back. If that neighbour had no leader or was stopped, the shard served after 2 or 10 s, although a server within reach knew better.
And only the first leader after a restart made the check, so its successor served unchecked if it died meanwhile. `faults/no_silent_loss/leaderless_witness_goes_unheard.py` shows both.

| Option | Verdict |
|---|---|
| Wait for the neighbour's leader without end | After a power cut with one server lost, three shards wait at the gate. All their neighbours would wait too. |
| Have each copy report from its state | A restarted copy applies nothing without a leader, so its state is only its snapshot. |
| **Have it read its log too** | Chosen. A revision is told only once it is saved, so even a record that never commits is true evidence. |

A copy's report can show a rollback, but cannot rule one out. So the check still waits for a neighbour that may elect a leader, which also knows of single items in a buffer.

Each copy now keeps the term that followed the restart, and a leader that has passed the check logs its term. A successor checks again unless the log has that.
