# The bridge skips items after its database is restored

A model that tested 0.6.0 found it, with `restored_inbox_skips_items`. The inbox had 1, 2, 3, 7, 8, 9.

**Cause.** The bridge accepted any gap in the numbers, since refused takes leave gaps too. Its own `close()` made dozens of those.

**Fix.** It stops if the cluster's `done` is past the database's number. So that no refusal opens such a gap, it never closes its reader, and at its start saves the number of each kept outcome before the reader can release it.
That first made it crash at every start after one failed filter, which a second model found. It now saves that refusal's number too, and goes on.

**Test.** `examples/check` runs the script, and `failed_filter_stops_bridge_again`.

**Cost.** A gap that an earlier bridge left stops this one once, and its message names the number to set. So does a take that is refused while the bridge runs, if it is killed before its next item.
