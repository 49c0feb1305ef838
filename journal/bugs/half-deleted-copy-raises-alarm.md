# A copy that had moved away was kept, or reported as a loss

**Found by** the cluster simulator, in about one seed of 2,000.

**How it showed.** After a restart during a move, `status` said that acknowledged operations may be lost, and nothing was. Or the old copy stayed on the disk for good.

**Cause.** A server that starts with a copy which its saved view lacks cannot tell a move from a `recover`, and keeps it. It saved such a view before it deleted the copy.
A deletion that was interrupted also left half a log, which cannot be compared with the shard's.

**Fix.** A copy is renamed before it is deleted, and that comes before the view is saved, also when the server stops.

**Test.** `ScenarioTest.anInterruptedDeletionLeavesNoHalfCopyToRaiseAnAlarm`. Only seeds have shown the order of the two.

**Area:** no_silent_loss
