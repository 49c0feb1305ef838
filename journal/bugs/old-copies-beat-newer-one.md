# Two old folders overwrote the one newer copy

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/old_copies_beat_newer_one.py --late`).

**How it showed.** The three founders were put back from before the cluster grew, and started first. When the later servers came, the `recover` that `status` asked for overwrote their newer copies.

**Cause.** The old folders are a whole cluster, and elect leaders. `recover` then went by terms, and theirs were higher.

**Fix.** If the leader's log names a server that the catalog has since dropped, and another copy's log names the catalog's, `recover` goes on from that one alone, and `status` says so.

In some runs there was no `recover` to do: the copies had been overwritten by a new move. A late server probably heard of the restored catalog's higher version before its first heartbeat, and so was never asked
for its rows. A heartbeat now also has the version with which its server started.

The script still failed now and then, for three more reasons.
- If two copies had moved, the old folders lost their leader, and nothing was offered. Two later copies now count without a leader.
- The first late server's view could show a move under way that had long ended. Its row got a new stamp, and so beat the second server's later row. Rows now keep their first stamp for that comparison.
- The restored catalog went on with that move, and overwrote the joiner's newer copy. It also gave out shard numbers that the others already had. It now repairs nothing until the servers that it has learned of have told it their rows or are replaced, and sends no copy to a joiner that has not.

**Cost.** What the old folders acknowledged in between is lost. Two of the shard's three copies were old, so one history has to go.

**Tests.** `CensusTest`, `CatalogTest.theLaterViewWinsThoughItIsHeardSecondAndHasHeardOfTheFirst`, and for the wait the script.

**Since 0.4.0** the old folders acknowledge nothing until the later servers answer or an operator adopts them, and these rules are gone. See [stop-and-ask.md](../stop-and-ask.md).
