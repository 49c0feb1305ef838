# A restore drill consumed production's items

**How it showed.** A cluster's folders were copied and started on other ports, with their own seeds, while one original server was down. Takes through the copy emptied the original's queue.

**Cause.** The copied view held the original's addresses and id. The copy of the missing server dialled them, and was let in as that server at a new address.

**Fix.** A server whose folder is a copy, or whose address is new, uses only its seeds until one shows a running server of its cluster. It hands its view to nobody,
or a server with an empty folder would take the addresses from it, and it sends no client anywhere. `adopt` draws a new id, and erases the addresses of the servers that are missing.

**Tests.** `AdoptTest.aDrillDoesNotReachTheClusterThatItWasCopiedFrom` and `faults/operations/restore_drill_reaches_production.py`.
