# A changing pool starves a region that has a `lossy` or a priority

A model that checked a record of 0.6.0 found it. To lose an item or pass a priority, a search must show that nothing in the pool fits. If that outlasted a turn, any `add` or `remove` meanwhile outdated it, and it began again without end. Other requests starved behind it.

The search after an outdated one now holds its region's racks still, as a round would. So such a step costs two searches, and the pool's inputs wait for one.
Looking again only at the new items would spare them that, but with several pools it is a search of its own, and could be outdated too.

A bag's input that is cut is not held. `RackTest` and `changing_pool_starves_put` show the fix.
