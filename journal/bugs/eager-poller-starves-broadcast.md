# A reader that polls eagerly gets almost nothing from a broadcast across sites

**Since then:** [Loans](../loans.md) have replaced these rules, and the script passes with a round trip of 150 ms too.

**Found by** an independent model tester of the core (`faults/progress/eager_poller_starves_broadcast.py`). Release 0.2.0 has it too.

**How it showed.** `sync(in, x) sync(in, y)`, with the writer 40 ms from both readers. The put and the take at `x` wait all the time. `y` polls with a timeout of 15 ms, again
within 20 ms of each answer. In 30 s, 1 of 375 takes got an item. With pauses of 0.5 s, all 45 did. A plain `sync` was not affected.

**Cause.** A step of three ends is [gathered](wide-steps-starve.md). That reserves `y`, so its take [stays](last-call-passes-older-writer.md) 200 ms past its timeout. But the gathering
is older than the stay, and kept the ends from all steps until it saw a take whose timeout alone would outlast a round. So it withheld the very step for which the take stayed.
After that stay in vain, no take at the port stayed for a second.

**Fix.** `Gathering.isThereToStay` adds the stay to the time that a request has left. Now 63 of 264 takes get an item, and the longest gap is 0.6 s. Only the moment at which a gathering
lets its ends go has changed. No request stays longer, and the checks of a share are as they were.

**Cost.** While a port's stays are suspended, a gathering may start a round that comes too late.

**Test.** `ChurnTest.anEagerPollerGetsItemsFromAFarBroadcast` fails without the fix. The first 900 seeds of `Rivalry` and 300 of `Churn` starve nobody even with the check of the time left taken out.

## Left open then: round trips of 100 ms or more

With `--shape tap --rtt-ms 150`, 20 of 83 takes got an item, but none did for 14 s. In the simulator a plain `sync` can starve likewise at 100 ms, with or without the fix.

**Cause, from reading.** Each take's offer starts a round that holds the put and comes too late. `Reservations` reserves a port only if a review finds the put free and the take absent, and
it counts a planned step as service. So the port is seldom reserved, and its takes do not stay.

| Attempt | Result |
|---|---|
| End a `Lack` that names no end, and keep one while its end is held | 6 of 297 takes at 40 ms, before the fix above. Not tried with it. |
| After a share has missed a request, let those at its port stay for the next round | In the simulator it doubled the items at 40 ms. At 100 ms gaps of 13 s were left, and at 150 ms a plain `sync` fell from 33 items to 5. Dropped. |

**Test.** `ChurnTest.evenIfItsTakesKeepTheWriterInRoundsThatComeTooLate`, then expected to fail.
