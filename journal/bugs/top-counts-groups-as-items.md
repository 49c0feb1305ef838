# `top` counted a `join`'s groups as items

**Found by** an independent model checker of [the console's fix](console-calls-groups-items.md). With two items in one open group, `bufferedItems` was 1. So was the metric `buffer_items`.

**Cause.** Both summed the number that stands against a buffer's capacity.

**Fix.** A table counts the items of its rows. A group that is ready at `out` or `late` is one item, since one take gets it.

**Test.** `KeyedTest.aReportCountsTheItemsOfOpenGroups`, and `top_counts_groups_as_items`.
