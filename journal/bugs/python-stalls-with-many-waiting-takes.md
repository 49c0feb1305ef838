# A Python process with thousands of waiting takes stalls

A model that tested the work on 0.7.0 found it. In `python_stalls_with_many_waiting_takes`, half of 3,000 readers had not opened after 40 s. In `python_worker_loses_leases_at_many_partitions`, a healthy worker at 1,024 partitions lost 22 of 100 leases.

**Cause.** Each waiting session was visited every 25 ms, which filled the loop. Answers were then late, so each link opened more streams to look for another leader: some 30,000 in 40 s. A reader also looked at all its partitions after each answer.

**Fix.** From 256 sessions on, ticks and a reader's looks each take at most a tenth of the loop's time. A tick lets 16 links search beside a stream that they still have, in turn. Slower ticks alone did not end the storm of streams.
The 3,000 readers then used a fifth of a core, and no item waited over a second.

**Test.** `test_ticker.py`.

**Cost.** Such a process notices a silent leader later: about seven times later with 3,000 waiting sessions.
