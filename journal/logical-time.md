# Saved requests are ordered by a logical time

**Problem.** A saved request's place was a time of day. [A shared clock](bugs/fast-clock-reorders-writers.md) hid one wrong clock while any server ran, but three scripts still reordered
writers: `fast_clock_reorders_writers --way all`, `fast_clock_spreads_in_cut_site` and `old_clock_error_reorders_writers`. The fix had caused two of them. After a full stop, no server can tell a wrong clock from a long outage.

**Choice.** The order needs no length of the outage. `LogicalClock` starts after the part's latest stamp, runs on the monotonic clock, and jumps to any later time that a neighbour reports.
Old stamps are just large times, so they read unchanged. All three scripts pass, with the younger writer first at 0 of 3 mergers.

**What that alone would have broken.** These were found on paper. A part with no running neighbour loses the time since its latest stamp, so its requests look young, while a repeat states its true age.

| Case | Rule |
|---|---|
| A younger saved request is repeated, and passes an older one whose client is away. | A saved place stands. |
| A request that was sent during the outage passes a saved one. | At a saving port it stays behind all that were restored. |
| An unsaved rival at a plain port passes a saved request. | The saved one's repeat tells the time: its stamp plus its wait. |
| So it does if the saved one was sent behind another, and its repeat tells no time. | In an uncut region it counts as old as it says, like the rival, and takes the restored requests before it along. |
| A change joins parts that never shared a time. | A part logs its time as it closes, and the next deployment gets ages. |

| Rejected on paper | Why |
|---|---|
| Let every repeat tell the time | A library counts from the first send, so a take deep in a window would push the time minutes ahead. A stamp now says whether it was made on arrival. |
| Log the time every second | An idle server would write for ever. |
| Put the time in every offer | It would cost the path of a put. A connector that saves nothing now sends no time at all. |

**Wrong guesses.** `SavedOrderTest` first failed 8 of 200 seeds. All 8 had cut wires in a ring, so I blamed that, and placements without rings failed 16. Replayed with no fault or change, all 8 and 12 of the 16 were
out of order too. In all 16 the reader's fragment was not the root and had a writer of its own, so the order rested on reservations. Takes 1.5 s apart left 3 of 200, which also fail with no fault.
That is a known issue, in `OrderTest`. The test now keeps the reader at the root, and 1,000 seeds pass.

**Left.** Requests saved at parts that restarted out of touch have no knowable order. 

**Unsaved rivals.** If a whole connector had lost its leaders, a saved request looked younger than an unsaved rival until it was repeated. So `Place` now logs the place of an unsaved request too, in regions where a saved one can be its rival.
A repeat without a logged place came after all that have one, and moves the time on until that holds. This replaced the second and fourth rules above.

| Option | Verdict |
|---|---|
| Put all saved requests first | It wrongs the older unsaved ones. |
| Hold unplaced repeats just behind the restored ones | They tie, and lose their order among themselves. |
| Log each place at once | A write for each turn of a busy client, and one before each round across a cut. After 50 ms, only clients that really wait cause one. |
| Remember the oldest unplaced repeat for good | Tried: 17 of 200 seeds failed, since a neighbour's later failover restored requests that had come after it. It is kept only until all neighbours are heard. |

A wrong guess was that the place would simply be there. A client that has settled nothing was erased at the failover, with its place. It now stays for a lease.

**Tests.** `SavedOrderTest`, which the planted bugs `ignore-neighbours-time` and `start-time-afresh` fail, and `ArchitectureTest.noTimeOfDayReachesAnEngineOrReplication`.

## Where the order is not kept

| Limit | Reason |
|---|---|
| A request is passed while a failure leaves its shard with no leader, or its vote is late. | Promise 5: a part that is out of reach costs others only the time to notice that. |
| So is one whose client [takes too long](absent-rivals.md) to repeat it. | No server can tell a slow client from one that has died. |
| So is one at another shard, if an election leaves less of the 2 s than the two round trips that it takes to hear of it. | Waiting would break the promise on failovers instead. |
| A request that came in the 0.1 s before a failure, or during the outage, goes behind all whose places were logged. Among its like it goes by its stated age, and over HTTP by the arrival of its repeat. Requests that reach shards which have restarted and are out of touch have no order. | Only the log outlives a leader, and shards share no clock. |

`RepeatOrderTest` or `OrderTest` has a case for each.

## Ages leave out their way

An unsaved request's place rested on two ages: the one in its repeat, and the one in its fragment's offer. Each is read later than it was written, by over a second at a server that has just started. With puts 0.4 s apart,
`folded_order_and_blame` served them out of order 9 times in 12 after all servers were killed, and 2 in 12 after a leaf was cut off.

So the rule for rivals of saved requests now holds for all rivals: a place is logged after 50 ms. Offers give the stamp in place of the age, and a mirror keeps it through jumps of the time.

| Option | Verdict |
|---|---|
| Add half a round trip to each age | The delay lies in one direction's queue. |
| Log every waiting request's place | Each item of a slow queue would cost a third record, though its one reader has no rival. |
| Keep stamps only in the chosen mirrors | Tried: 1 of 900 seeds failed, where a shortcut's mirror was chosen after the jump. |
| Tell the time every 10 s, as before | A time lags by its message's way, and a part that lagged never asked. Parts that stamp now ask each second. |

A wrong guess: I blamed that lag for the swaps that remained after a cut, 2 in 16. They stayed. The lead was being handed back just as the script read, and a request that is between two leaders waits nowhere.

A request that had not been logged when its leader fell, or was sent during the outage, still goes by its age, behind all others.
