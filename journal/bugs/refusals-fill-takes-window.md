# `take` stopped when kept refusals filled its window

**Found by** an independent model tester of the clients, by reading. The developer of the fix showed it (`faults/clients/refusals_fill_takes_window.py`).

**How it showed.** A name kept 20 items and then 40,000 refusals. `take` wrote 19, called the last unwritable, and failed with "too many operations".

**Cause.** A reader asks for kept refusals in bulk, and they fill its window behind an item that is not yet acknowledged. `take` read "no room" as "the session has ended". It also
asked for more items from the thread that writes them, and so waited for room that only it could make.

**Fix.** It asks the session whether it is open. While the kept outcomes that are left could fill the window, it asks for one item at a time, when it holds none.

**Cost.** A name that keeps over 30,720 outcomes is read more slowly until that many are left.

**Test.** `StoppedTakesTest.keptRefusalsThatFillItsWindowDoNotStopIt`.
