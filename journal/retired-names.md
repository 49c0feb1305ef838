# Retired names

**Problem.** Two faults had one cause, which was that a port kept its names in memory.

- The 65,537th short-lived writer got 429, and so did all after it, though none of the earlier ones held anything but its `done`.
- Erased names went into pages that became Bloom filters when memory ended, and [a new name then got a false 412](bugs/new-name-gets-412.md).

**The rule.** A port forgets no name. One that holds nothing becomes a row on disk, with the name in full. [The manual](../docs/internals/retired-names.md) has the details.

Only the last option was built. The others were judged by arithmetic.

| Option | Verdict |
|---|---|
| Let names expire, as Kafka's producer ids do | A request at or below `done` would fire again. |
| Packed rows in the heap, and 429 when it ends | Exact, but it only moves the limit, and each snapshot writes all rows again. |
| Runs that are never merged, with a hash of each row in the heap | The heap still grows with the names. Without the hashes, a new name reads every run. |
| A trie of pages that are rewritten in place | With a million names and 8,000 loose rows, each row is logged about 85 times. |
| Merged files that copies fetch from the leader | A committed record would list a file that only one server has. |
| **A trie whose nodes gather four runs, and then pass them down** | A row is logged once for each level. Hashes in the heap are only a cache. |

**Openings wait.** A read cannot block the engine, so an opening is parked, as one at a part that waits for its clients already was. Its requests have no receipt
yet, so the promises on waiting hold.

**A row that must not come back.** A name that has settled nothing and was never resumed may go without a row. If it had been retired before, that earlier row would count again,
with a pin that its session had given up. So its revival writes an empty row.

**Tests.** `RetiredNamesTest` compares 500 names with a map through failovers, restarts, changes, a move and a failing disk. The engine simulator's tiny chunks make every idle lane
retire at once: 2,000 seeds retired 1,145 names and revived 1,123. `names_at_one_port` has real servers.

**A million.** `benchmarks/sessions --way brief --size 1000000 --heap 1g`, once, on four shared cores: all were served in 388 s, and a neighbour's put waited at most 196 ms. After the leader was killed,
2,000 of 2,000 repeated puts got 410.
