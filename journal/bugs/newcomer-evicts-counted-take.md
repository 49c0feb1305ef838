# A younger take pushed out one that a round counted on

**Since then:** [Loans](../loans.md) have replaced these rules. The script passes with `--writer` too, and so does `norDoALaterReaderAndWriterTogether`.

**Found by** an independent model tester of the fixes for timeouts. Only the name of its script was kept, and `faults/progress/newcomer_evicts_counted_take.py` was written anew from that. Commit 36974966 has it too.

**How it showed.** A writer waited 200 ms away, and a take with a timeout of 0 [stayed](last-call-passes-older-writer.md) for their step. A second take came 60 ms later. The first was refused, and the second got the item: 5 of 5.

**Cause.** A take stayed only while rounds counted on all the takes at its port.

**Fix.** It also stays if it is among the longest-waiting ones that the rounds will bind.

**Cost.** Beside other readers too, such a take is answered only when its step is decided.

**Left open then** (`--writer`). If another put comes as well, the planner finds a second step at the port. It refuses the overdue take, which must get [no later item](timeout-zero-meets-later-partner.md). Nothing is lost.

| Design | Why it was not built |
|---|---|
| The second step waits for the round | A near step would wait up to 450 ms for a site that it does not need. |
| The second step skips the overdue take | Rounds bind takes only when they are decided. If the first fell short, a later one would bind that take, so every way of binding would need the ages of its partners. |

**Tests.** `LatePartnersTest.aLaterReaderDoesNotEndItsStay`. `norDoALaterReaderAndWriterTogether` was expected to fail.
