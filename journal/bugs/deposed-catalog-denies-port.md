# A deposed leader of the catalog answered 404

**Found by** an independent model tester of the log (`faults/operations/deposed_catalog_denies_port.py`).

**How it showed.** The catalog's leader was paused, and the others deployed a queue. As it woke, it told repeats of an acknowledged put that there was no such port.

**Cause.** A server trusted whoever seemed to lead, itself included. Admin questions did not even look whether anybody had answered.

**Fix.** Before a server says that a port or connector does not exist, the catalog's leader must commit a record. Without that the answer is 503.

**Cost.** A 404 takes a commit of the catalog, which the requests at one server share.

**Test.** `CatalogFaultTest.aLeaderThatCannotCommitDeniesNothing`.
