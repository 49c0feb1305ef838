# Wide connectors killed the servers

**Found by** independent model testers of the limits and across areas (`faults/isolation/large_connector_kills_servers.py`).

**How it showed.** A few connectors of 20,000 queues killed servers with 512 MB heaps, and again at each start.

**Cause.** A connector's own structure was counted nowhere. A leader keeps about 7.5 KB for a region of such a queue. Each follower also rehearsed a takeover, which builds all of that too.

**Fix.** `Footprint` works out from the layouts what each server would keep if it led all its copies. The catalog's leader refuses a deploy, change or move that takes
that past half of the heap, and shards' shares shrink by it. Where more is deployed already, followers do not rehearse, and a leader lets the parts that do not fit sleep (`Quarters`). A sleeping
part has its stored state and no regions, so it can be counted and undeployed.

**Cost.** 512 MB heaps take about 15,000 queues, where 0.2.0 ran more until the first failover. No format changed.

**Tests.** `FootprintTest`, `HeapQuartersTest` and `MemoryTest.aPartThatDoesNotFit…`. The folder that 0.2.0 left starts, the neighbour's item is taken, and the wide connectors are undeployed.

A sleeping part with a step in doubt could not be undeployed [at first](force-refused-in-doubt.md).
