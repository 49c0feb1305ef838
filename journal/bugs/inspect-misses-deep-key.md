# `inspect --key` missed jobs in a long backlog

**Found by** reading its limit of 2 GiB, and then trying 3 million small jobs (`faults/operations/inspect_misses_deep_key.py`).

**How it showed.** Past 2 GiB, or after a failed read, it would say that none was found. Long before that, the search outlasted the 2 s that its caller waits, and a healthy shard was called unreachable.

**Fix.** A search answers after 0.5 s with a bookmark, and the command asks on from there. A failed read gives no answer. An index of keys on disk would have cost every put.
