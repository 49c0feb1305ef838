# A second crash while the third copy was away stopped the shard

**Found by** an independent model tester who checked recorded histories (`faults/progress/crash_while_third_away.py`). Of its three failing cases, the last is open.

## One copy crashes twice: fixed

**Cause.** A start used up the [promise](../two-copies-serve.md) that let it pass the gate, even a start that was cut short. A new one came only 0.8 s after the next election.

**Fix.** A copy that starts on a witnessed promise goes on keeping it. The gate's second pass names that promise, and the partner forgets any other. A promise also lasts through an election between the two.
A revocation now has a nonce, since a confirmation from before the restart would otherwise free the copy from a promise that its holders had taken again.

**Cost.** The peer protocol changes. When the third copy returns during an election, it is heard one round trip to a holder later.

**Tests.** `PairingTest`; `INHERITS` in `spec/promise.pml`; `PROMISES_ARE_KEPT` in the Raft simulator.

## Three servers, one crash: fixed for a process, and not possible for a machine

If only the process has crashed, [its machine is the witness](restart-while-site-is-cut.md).

Otherwise: copies a and b run, and c is silent. b's machine crashes and starts. Either b's disk is intact, or b and c had confirmed an item while a was cut off, and b's disk is from before that. A promise to a alone would tell the two apart, but
then b could never go on with c after a's death. So one of "two copies serve", "an old disk loses nothing" and "a crash needs no third" must go. `WITNESSED` and `HOLDER_FREES` in `spec/promise.pml` show both halves.

## Both of the pair crash: open

Each held the other's promise in memory. The witness still has both, but its word is not enough: either copy may have been freed by its partner alone, or have started since without the witness hearing of it
(`BOTH_VOUCH` in the model). `status` names the server that the shard waits for.

**If one crashes after the other, no design serves in every case.** c is silent, a dies, and b notices. Take two histories:

1. The witness is cut off, and c returns. b and c are intact, have never stopped, and must serve. They confirm an item. c falls silent again, b's disk is put back to a
   backup from before c's return, and a and b start, with the witness in reach.
2. b crashes, and a and b start.

a, b and the witness have the same disks and memories in both. If they serve in the second, they lose the item in the first, with one old disk. So b either gives up its
promise when a dies, and the second history waits for c, or keeps it, and the first waits for the witness. `WITNESSED` and `HOLDER_FREES` in the model fail if either wait is
taken out. b gives it up, so that two running copies never refuse each other. The script is the second history: it kills b once a has gone.

**If both crash within the time that it takes to notice**, the first history does not arise, since a witness is placed so as not to fail with a partner. Three ways to use that
were worked through, and none was built:

| Way | Why not |
|---|---|
| Only the witness can free a copy | A dead witness would then block the third copy's return, and every replacement. |
| The partner's term or log marks a release | A start that the partner answers after its own restart leaves no mark, unless every start begins a term. |
| The partner saves the promises that it holds | This can be safe, since only one disk of three may be old. A release would have to be saved before it is confirmed, and a saved promise would count only until its holder hears a leader. But a partner whose disk has failed could then free nobody, and two old disks, which now wait for the third, could lose items. That costs more than the case is worth. |

**If only the two processes crash**, their machines' memory is left, which those histories lack. Two ways to use it were put into the model (`OWN=1`), and each loses an item with one old disk:

| Way | The history that the model finds |
|---|---|
| A copy starts on its own machine's word alone (`PARTNER_TOO`) | It has run on another machine since, and comes back to the folder that it left. |
| The partner keeps the promises that it holds in its machine's memory (`FORGETS`) | The same, while the partner has moved away and back too. |

With `MOVES=0` the first holds, so only a change of machine stands in the way, and safety does not rule out every design. A mark on the partner's disk at each of its starts would close the second history. With four servers, each
copy would also need two promises at once, since it gives up the one that another server witnesses when its partner dies. That was not built. Promises would then outlive a restore of both folders, and there was no time to
test that against `recover` and restores.

A later attempt put that mark into the model (`RECALLS=1`). The mark alone is not enough: a partner that returns with the old folder that it left has the matching mark, recalls a dead promise, catches up, and vouches later when the
other disk is the old one (`UNTIL_LED`). If it also drops a recalled promise once it follows a leader, the model holds, unless both disks are old at once. The servers' side is still not built. It needs:

- The mark, saved at each start before the copy answers, and only at level 2, since release 0.4.0 starts without leaving one.
- `Custody` in the machine's memory, and a copy that keeps its promise when its partner dies, if its own machine is the witness.
- Copies that change machines in the Raft simulator, or no seed tests the mark.

That would serve three servers. The script's default has four, and is the second history above.
