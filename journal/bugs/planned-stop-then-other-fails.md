# After a planned stop, only one of the other two copies is enough

**Found by** an independent model tester of replication (`faults/progress/planned_stop_then_other_fails.py`). It is open, because no fix is possible with three servers.

**How it showed.** One of three servers stopped on SIGTERM. A second was killed 3 s later, and the first started again. Half of the time the shards waited for the dead server.

**Cause.** A stopping copy leaves its [promise](../two-copies-serve.md) with one other copy. If that one dies, nobody can say that the disk is current.

**Why it cannot tell both.** Suppose that x stops, and that either of p and q is then enough for its start. Take two histories:

1. p dies. x starts with its disk, and reaches q.
2. p is cut off from q. x starts and reaches only p, which is enough, and the two confirm an item. x's disk is put back to a backup that was taken during the stop. p dies. x starts, and reaches q.

x has the same disk in both, and q has heard the same. If they serve in the first, they serve in the second, and lose the item with only one old disk. `ONE_TOLD` in `spec/promise.pml` finds that history.

**What holds.** If a copy is already away at the stop, the other is told, and is enough (`--kill-first`). Otherwise `status` names the server that the shard waits for, and starting it, even with an empty folder, ends the wait.

**A second look.** [The machine's memory](restart-while-site-is-cut.md) could tell q's half that x has not started since. That fails too: in the second history x starts on another machine, as it may after a planned stop, and
returns to the folder that it left. `ONE_TOLD` with `OWN=1` finds that, and holds with `MOVES=0`. A reboot looks like another machine, so forbidding that start would make the usual planned stop need both copies.
