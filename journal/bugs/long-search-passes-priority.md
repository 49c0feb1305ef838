# A low put passes a high one that can flow, at a pool or a `join`

A model that checked a record of 0.6.0 found both. Two puts booked from one pool, and a resource for the high one came during the low one's long search. Or a take freed a place in a `join` while a far low put awaited its vote. The low step fired all the same.

The search dropped any reason at an end that the step also uses, since the use shows all that is there. At a rack, and at the input of a `join` or a pool, what is there depends on the item.

`Circuit.isShownByUse` now says where that holds. Such a round keeps the join's other ends waiting for its vote. It needed [the cure for outdated searches](changing-pool-starves-put.md) too.
`RackTest`, `long_search_passes_priority` and `far_low_passes_high_at_join` show it.
