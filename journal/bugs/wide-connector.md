# A wide connector was refused with a gRPC error

**Found by** an independent model tester who worked across areas (`faults/isolation/wide_connector.py`).

**Cause.** 250,000 queues are within the limit on channels, but as JSON they are over the 64 MiB of a request. Nothing named that limit.

**Fix.** The command line checks the size before it sends, and names the limit, which `docs/limits.md` now lists. [The heaps' limit](large-connector-kills-servers.md) is named too.
Looking for other unnamed limits found Jackson's 20 million characters in a string, past which no copy of the catalog could read a definition back.

**Cost.** None.

**Tests.** The script, and `FootprintTest.theCatalogReadsBackALargeDefinition`.
