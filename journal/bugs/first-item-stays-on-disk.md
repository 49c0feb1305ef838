# A buffer's first item stays on disk while a take waits for it

After a failover, a step waits briefly for an older client's repeat. If memory ran short just then, the buffer unloaded its first item as needless, since the region had looked and fired nothing.
It would read the item again at the next change of any end. The wait ended with no such change, so the take got neither the item nor, at its timeout, a verdict. `sim/seeds straight 20143` found it.

A region that holds a step back, for an absent rival or for patience, no longer counts as having none. `EvictionTest` has the case.

**Area:** progress
