# A new name got a false 412 (fixed in part)

**Found by** calculation, when [erased names](../erased-names.md) were put into Bloom filters. A model that checked [the remaining losses](../losses-that-remain.md) did not accept it.

**How it showed.** A name that was never used heard that it had been erased, and had to `resume`.

| Cause | Fix |
|---|---|
| Even with ample memory a filter errs. By calculation, one in ten ports with a million erased names refuses one of the next million. | From level 2 on, a page lists its 512 keys. It becomes a filter only if it gets more, when no page can be added. So the leader adds the page for the key that is being dropped, and no longer for the one being buried. |
| Pages shared their memory with tombstones, which an idle port never gives up. A neighbour's then left a port one page, which is useless after a few thousand names. | Pages have a sixteenth of the shard's memory to themselves. |

**Cost.** A name takes 8 to 16 bytes instead of 5 to 10. Names and tombstones together may take an eighth of that memory instead of a sixteenth.

**Test.** `GenerationsTest.anotherPortsTombstonesMakeNoNewNamePassForErased`, and `FormerNamesTest`.

## What remains

Each 100 MB of a shard's memory has pages for about half a million names, which all its ports share. After that the pages become filters, and err more with each name.
Filters that were filled at level 1 stay. Two names can also share a key of 64 bits, as for tombstones. `FormerNamesTest.withoutMemoryForMorePagesItClaimsNoOtherKey` is expected to fail.

[Keeping names on disk](../twin-runs.md#what-was-weighed) was not built. Nor was refusing a `forget` for which there is no page: the ledgers that then stay would fill the port for good, while a false 412 is cured by a `resume`.
