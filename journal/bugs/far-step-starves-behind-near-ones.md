# A far put starved behind near ones

**Found by** an independent model tester of the core. With sites 250 ms apart, a patient put waited 13 to 40 s, or for the whole run, while near clients used its readers, its `fifo1` or its
`variable`. 0.2.0 has it. `FarStepsTest` showed it from 80 ms on.

| Cause | Fix |
|---|---|
| A claim lasted 400 ms at most, so it was over before a round could use it. | It lasts four votes' time, whatever that is. A fragment whose path to the root changes drops it. |
| A vote's usual time began at 10 ms and moved by an eighth. A starved step has few votes, so all its waits stayed too short. | The first eight votes are averaged. |
| A step that never got a round had no votes at all. | A claim or a gathering times such fragments, by asking them to look again at a round that does not exist. |
| A round waited 250 ms for a buffer's place, counted from before its votes. An end counted as busy for 1 s. | Both follow the votes. |
| A short round led to a claim only within 25 ms of news of a lower step. With slow commits, it fell short again and again between such news. | Any lower step at its ends within a vote's time counts. |

**Result.** In the simulator, from 150 ms to 1.5 s, the longest wait is 9 to 23 round trips between sites, on routes of two hops. On real servers 250 ms apart it is 3.0 to 5.0 s.

**Not done.** A claim does not stand until its request is served. A filter may stop that request for good, and all near steps would then cross the cut for ever.

**Cost.** Near clients wait longer while a far step has its turn: up to 14 round trips in the fan, and more of their steps go through the coordinator. A cold first vote lengthens the waits of the next few rounds.
Of `StarvationTest`'s first 1,000 seeds, one passes its 5 s both before and after: 833 (5.1 s) before, and 399 (6.5 s) after. The cause in 399 was not traced.

**Test.** `FarStepsTest`, and `faults/progress/far_step_starves_behind_near_ones.py`. `-Drivalry.scale=3` runs `StarvationTest` at up to 450 ms, where 200 seeds pass.
