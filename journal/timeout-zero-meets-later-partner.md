# A take with a timeout of 0 got an item that was put later

**Found by** an independent model tester of the fixes for order (`faults/timeout_zero_meets_later_partner.py`). [The stay](last-call-passes-older-writer.md) caused it, and no release has it.

**How it showed.** A writer waited 300 ms away. The take stayed for it in vain, and then got a near put that was sent 250 ms after it: 22 of 22.
With 300 ms between all sites, 12 of 46 such takes first heard `unknown`.

**Cause.** A request that stayed was as free as any other. The last call could join it to a later partner. So could the planner, once an overdue round had let go of it, and so could a higher fragment.
And the stay's length took no account of the commit that follows it.

**Still open. An attempt that was left out.** Each lane knew when its first entry came. The planner and the last call refused a request that had stayed, rather than join it to a latecomer.
A share said how long its partners had waited, and a stay lasted at most 650 ms less two commits. The script then showed 0 of 10, and scripted tests of all three ways passed.
But `last_call_passes_older_writer --way far` showed one or two passes in each of three runs on overloaded cores. There was no time to tell the load from the change, nor to finish `SimulationTest`.
The attempt also took a buffer's later item for being in time, if the buffer had not been empty since the timeout.
