# A subscriber that left a row of fifos erased the past of held items

**Found by** an independent model tester of [the fix that caused it](plain-subscriber-is-refused.md) (`lost_subscriber_erases_marks`). No release had it.

**How it showed.** A scale before a row was edited, and the held items moved on. Once a subscriber's removal from that row had been tried, an edit of the scale behind them was accepted, and 300 came as 30.

**Cause.** That change groups the row's fifos under another name. `ItemHistories` knew a marked holder by all its names, but looked for what lies beyond it by only one.

**Fix.** Both ask `markOf`. A search for the same mistake found that 0.4.0 marked a row that is cut into several buffers only under the row's name. Such a mark now counts for a longer row with a buffer that begins where that row did.

**Tests.** That script, and `PartwayItemsTest.itemsThatHaveLeftARowKeepTheirPastWhenItsSubscriberGoes` with the one after it.
