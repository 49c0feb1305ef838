# A new name got a false 412

**Found by** calculation, when [erased names](../erased-names.md) were put into Bloom filters. A model that checked [the remaining losses](../losses-that-remain.md) did not accept it.

**How it showed.** A name that was never used heard that it had been erased, and had to `resume`.

| Cause | Fix |
|---|---|
| Even with ample memory a filter errs. By calculation, one in ten ports with a million erased names refuses one of the next million. | From level 2 on, a page lists its 512 keys. It becomes a filter only if it gets more, when no page can be added. So the leader adds the page for the key that is being dropped, and no longer for the one being buried. |
| Pages shared their memory with tombstones, which an idle port never gives up. A neighbour's then left a port one page, which is useless after a few thousand names. | Pages have a sixteenth of the shard's memory to themselves. |

**Cost.** A name takes 8 to 16 bytes instead of 5 to 10. Names and tombstones together may take an eighth of that memory instead of a sixteenth.

**Test.** `GenerationsTest.anotherPortsTombstonesMakeNoNewNamePassForErased`, and `FormerNamesTest`.

## The exact fix

Each 100 MB of a shard's memory had pages for about half a million names. After that they became filters, and erred more with each name. From level 3 on, an erased name is
[kept in full, on disk](../retired-names.md), and nothing is added to the pages. `RetiredNamesTest.noNewNamePassesForErased` fails at level 2.

## What cannot be fixed

A name that was erased before level 3 is known only by a hash of 64 bits, or by bits in a filter. Take a name that such a hash or filter claims. In one history it was erased, and its
request is a late copy that must not fire. In another it is new, and other names left the same bits. The stored state and the request are the same in both, so the port refuses, and a `resume` lets the name in.

This concerns only ports that erased names before `upgrade --finish`. With exact pages, a new name's chance is their number in 2^64. It is larger only where pages became filters: at level 1, or past
half a million names for each 100 MB. It no longer grows, and `undeploy --forget` ends it. `FormerNamesTest.aFilterCannotTellAllOtherKeysFromItsOwn` shows it.

**Area:** exactly_once
