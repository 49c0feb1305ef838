# Two servers at new addresses never found each other

**Found by** an independent model tester of replication (`faults/progress/two_servers_change_address.py`).

**How it showed.** Two of three servers crashed and came back at new ports. Both reached the third, and no shard got a leader.

**Cause.** New addresses spread only through the catalog, whose restarted copies must first hear from each other.

**Fix.** To the transport this is a [broken link](broken-link-stops-buffer.md). The two connect through the server that both reach, the catalog records their addresses, and they then connect directly.

**Cost.** None beyond that fix's. The cluster serves about 2 s later than after a restart at the old addresses.

**Test.** `BootTest.twoCopiesOfTheCatalogThatReturnAtNewAddressesFindEachOther`.
