# Erased names are kept for good

**Problem.** A put without a generation has the same bytes as a new name's first. Once its erased name's tombstone had been dropped, a late copy fired again
(`faults/exactly_once/held_put_outlives_tombstone.py --names 70000 --others forget`). Raising the tombstones from 1,024 to 65,536 had only moved that, and had
made three scripts with 1,100 to 4,500 names stop testing it.

Finite memory must err one way. It now errs by refusing a new name, whose client is told to `resume`.

| Option | Bytes a name | Verdict |
|---|---|---|
| Keep every tombstone | 104 | Each `tidelock put` erases a name, so a million calls take 104 MB. |
| Refuse every unknown name once one tombstone has gone | 0 | Every plain HTTP client would then need a `resume`. |
| Sorted short hashes | 4 to 8 | They degrade best, but only with a second encoding for each width. |
| Bloom filters that double | 5 to 10 | One filter outgrows a record, and the last takes all the excess when memory ends. |
| A trie of 4 KiB Bloom filters | 5 to 10 | Chosen for 0.4.0. It grows by a page, and all pages share any excess. |
| That trie, with pages that list their keys until memory ends | 8 to 16 | [Chosen since](bugs/new-name-gets-412.md). |

By calculation, a page with its 800 keys claims another with a chance of 1.4e-8. At twice that load it is 5.6e-5, and at four times 0.023. A million names have paths of ten pages.

**Why tombstones stay.** An opening shows which generation it follows, so an erased name needs one that differs after each erasure. A constant for all names in the filter would let a late
opening in after a second erasure. A count of the dropped tombstones would change faster than a client can answer. So an opening that hits the filter draws a fresh tombstone. Their number is back at 1,024.

**Tests.** `FormerNamesTest`, `GenerationsTest` and the script.
