# After a long search, a bag gives a younger item though an older one can flow

A model that checked a record of 0.6.0 found it. A search went to another thread. Meanwhile a resource came for an older request, and was answered. The stale step then gave the only truck to the younger.

A step that was found aside was checked only against what it uses. The news for the sleepers was not taken in until the next search.

It is now taken in just before such a step fires, and the step is sought again if that wakes an older item of its bag. News that wakes none costs no search. `RackTest` and `long_search_passes_older_request` show it.

A model that tested the fix found that a pool whose new items kept waking an older request in vain then starved the younger (`woken_request_starves_long_search`). The next search now [holds the racks still](changing-pool-starves-put.md).
A stream of puts at a port of the same region could still do that, by reading.
