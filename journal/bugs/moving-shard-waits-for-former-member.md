# A shard that was put back while it moved waited without advice

**Found by** the cluster simulator, once conversions had made moves more frequent.

**How it showed.** A server was drained, the shard's folders were put back to before that, and the catalog began another move. The logs waited for the drained server, which ran no copy. `status` named no command, and `recover` found nothing to do.

**Cause.** Logs that name other members than the catalog counted as outdated only at rest, since a move changes the members anyway. But a move needs a leader.

**Fix.** While a shard moves and has no leader, a log that names a server which is neither a copy nor a joiner is outdated.

**Test.** `CensusTest.soDoesOneThatNamesAFormerCopyOfAShardThatIsMoving`.

**Area:** no_silent_loss
