# A large item made steps within one site wait for another

**Found by** an independent model tester of the core (`faults/progress/large_item_needs_cut_site.py`).

**How it showed.** Filters at one site sent each item to a near or a far port. All items were for the near one, and had 1.5 MB. While the site was cut off, its reader got nothing. With 100 KB it went on.

**Cause.** Three questions decide who holds an end: whether an item passes a watch's sieve (`Sifting`), which ends a fragment needs (`Survey`), and whose a step is (`Scope`).
Each has 4 to 10 ms, and if those run out, the higher fragment decides. Reading one such item counted as 11 ms, for each expression.

**Fix.** In each question, the first 8 MiB of large items are read for free, however often (`FreeReading`). So no single item's size can run it out.
Verdicts on waiting items are kept from one watch to the next (`Siftings`). A sifting goes by counted work, since by the clock a pause of the collector also sent an end up.

**Found on the way.** Before the fix, the new tests never ended. The stack was in `Survey.run`. By reading: a survey that ran out scheduled itself again for a watch on an end
that it had asked for, which changes nothing. It now waits for the loan. No test shows that change alone.

**Cost.** A turn may parse 8 MiB for one question, where it was 1.3 MB. That was not measured.

**Test.** `LargeItemsTest.localStepsNeedNoSilentRoot`. Its first version could not fail: with no take at the far port, the scripted root watched nothing.

## Costly filters

A pattern over 2 MB still ran a sifting out, as did over 8 MiB of new items in one look. The item then counted as passing, and its end went up.

**Fix.** Such items are judged on another thread (`NextItems`), and the end stays where it is meanwhile. A lower step that would use an item whose verdict is pending waits for that verdict, or it could starve the higher one.
Only that item is kept back, so a stream of new ones cannot stop the port. A borrower's survey uses the same verdicts, and so hands a costly backlog back.

**Tests.** `LargeItemsTest.norIfTheirFiltersAreCostly`, and `large_item_needs_cut_site --costly`. With six writers and a take every 50 ms the old code passed, which had hidden the 8 MiB. It fails with a take every 8 ms, so both paces are run.

## On busy cores

With `--costly`, the script still failed 4 runs of 10 under load. Several questions send an end upwards when they run out, and which one did was not found.

**Fix.** None of them should be able to. A region with `durability: site` is now a [mesh](../meshes.md) if, in a tree, any fragment could decide steps without a part in them. Before, only the site's own fragment counted.
In a mesh a step is decided at the home of its source, whatever its filters cost. The script then passed 10 runs of 10, two at a time on three cores that other work shared. `DoubtTest.norDoesOneWhoseCopiesAreAllAtOneSite` has the case.

**Cost.** Such a region does not fold, and its rivals take turns of a round each. A running one changes at its next deploy of a change. One that [cannot be a mesh](../../docs/architecture.md#rings-and-meshes) keeps the bug.

**Not built.** Running the whole survey on another thread. It reads and changes the live view. So a fragment that holds an end already, and whose survey runs out on something other than a sieve, still keeps the end until that survey ends in time.
