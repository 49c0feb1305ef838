# Terms and step ids of a lost history

**Problem.** After `restore`, `adopt` or `recover`, a shard counts on from an earlier state. Its neighbours still remember [its terms](bugs/recovered-cut-never-steps.md), and its clients [its step ids](bugs/step-ids-repeat.md).
The options that were not chosen were judged by reasoning.

## Terms

| Option | Verdict |
|---|---|
| Skip a fixed number, as 0.4.0 did | Two recoveries from one state meet, and 0.3.0's terms were dates. |
| Deploy the connectors anew | It needs their definitions and all their shards, and only `recover --all` does it. |
| `recover` asks for the highest term | A neighbour may be out of reach then. |
| A neighbour tells when it matters | Chosen. |

A participant that drops a round asks about the one that it remembers. A coordinator that aborts a round names the participant's term that it remembers.
A leader that so hears of a term which is not behind its own logs a `SkipTerms` past it, and gives up its term once that commits.
It needs no word of an operator: if the term is a true successor's, the record never commits.

Release 0.4.0 reads that record and ignores the extra field, so there is no new format. The cost is one more election after such a recovery.

## Step ids

Nobody can be asked here, since only clients remember. Two histories from one backup share no input but time and chance.
Time would need as many ids a second as a shard can fire, which uses up the 46 bits in two years. So a leader skips between 1/256 and 1/64 of the unused ids at random (`Renumbering`), as an ordinary reservation.

The least skip, at first 2.7 x 10^11 ids, clears the history that simply went on. Two forks of one state overlap with a chance of about 1 in 400,000 for each million steps that one of them fires.
Wider ids, with the history's mark in each, would make that chance negligible. But the protocol and all stored outcomes have 64 bits for one, so that has not been tried.
A skip takes 1% of what is left, and a restore or recovery may take up to three.
