# A near put starved behind rivals with far readers

**Since then:** [Loans](../loans.md) have replaced these rules, and the script passes. How long a step waits for its partners is the connector's [patience](../patience.md).

**Found by** an independent model tester of the core (`faults/progress/near_step_starves_behind_far_ones.py`). 0.2.0 has it.

**How it showed.** With no fault, a put into two near `fifo1`s waited until the run's end, while a rival at each was served hundreds of times. The readers were 300 ms away.

**Cause.** A gathering withheld the step's ends for three votes of its own fragments, about 0.15 s. A buffer's place comes back only after a round trip to its reader, so the two were
never there within one attempt. A buffer that had not been used for a second was not waited for at all. The simulator showed the same for a take that joins two buffers with far writers,
and for a region on one shard, which never gathered.

**Fix.** `Lookouts`. If an attempt has missed only ends at which rivals have passed the request, those stay reserved, and the next attempt begins when they are back. A buffer that is back is kept
only while the missing ones have been away less than 1.5 times as long as it was. So a slow reader never sets a quick buffer's pace.
We thought that a rival would lose about one of its own turns. [That was wrong](kept-buffer-stalls-its-reader.md), and keeps are now limited further. With that the script fails again, with a wait of 22 s, and its case was `open`. The result below is from before.

| Design | Verdict |
|---|---|
| Longer attempts | They stop every rival for the slowest end's time, also when that end never comes. |
| Wait while the writing half has items that are not confirmed | It misses a chain of buffers, a reader behind a cut, and the reading side, which cannot know that an item is on its way. |
| Keep ports as well | Their clients set their pace, and the step is not enabled on one shard either. |
| Keep a missed port reserved though a child sees the whole step | `DistanceTest` showed that the child's next step then crossed the cut. |

**Result.** The script's longest wait was 3.8 to 5.4 s in three runs. In the simulator it is about 2 s at 300 ms and 3.6 s at 900 ms, of which up to 1.7 s is the client's own rest.

**Cost.** A rival can wait 1 s longer at a contested buffer, also for a step that then does not fire. An idle spell counts as time away, so this can delay a buffer's first item after one.
A region with two buffers and four ends, in a connector with several parts, looks for starved requests every 50 ms while it is active.

**Left open then.** A buffer is kept for 1 s and awaited for 3 s at most, so that a step that cannot fire stops nobody for long. Buffers whose turn takes over 2 s may therefore never meet.
Longer bounds would need a measure of the way to the far reader or writer, to tell distance from a slow client.

**Tests.** `NearStepsTest.aNearRequestWaitsForAFewRoundTrips` fails without the fix in all four shapes with buffers. `aBufferWithASlowReaderDoesNotSetThePaceOfTheOther` fails if a buffer is kept whatever
the others' absence. `evenIfRoomTakesSecondsToComeBack` was expected to fail.
