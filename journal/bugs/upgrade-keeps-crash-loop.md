# A shard that 0.2.0 overfilled still killed its servers

**Found by** an independent model tester of the operator's tools (`faults/upgrades/upgrade_keeps_crash_loop.py`).

**How it showed.** Changes of placement on 0.2.0 gathered more items on one shard than its heap holds. After the upgrade two of three servers died at each start.

**Cause.** A copy kept all its items in memory: 227 MiB of a 256 MiB heap, in a dump. [The change is refused now](small-changes-overfill-shard.md), but replay may refuse nothing.
The same happened to a server whose heap had been made smaller, or was smaller than its leader's.

**Fix.** A copy that has applied more values than twice its share moves the excess to files without names in its data folder (`Spill`, `OverflowFiles`). Each such `Value` reads its bytes back
when asked, and checks them against a checksum. Nothing is saved there, so no format changes: a start makes the files again from the log. The shard still counts the items in full, so its
writers wait and its readers go on.

**Not chosen.** Mapped files would turn a full or bad disk into a crash, and serve damaged bytes unchecked. Stowing each new value as it is read would send all traffic of an overfull shard to disk,
where one item that stays would keep a whole file.

**Tests.** `ShardMachineTest.aCopyKeepsOnDiskWhatDoesNotFitItsHeap`, `OverflowFilesTest`.

**Cost.** A copy counts its values once for each share of bytes that it applies. A leader reads stowed items on its shard's thread. Each stowed item still takes about 90 bytes of heap, so this does not
help against millions of tiny ones.
