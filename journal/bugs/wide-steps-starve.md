# Requests starved among rivals at a distance

**Found by** `StarvationTest`, written for the purpose. Each seed places a connector on shards with unequal round trips up to 150 ms, adds steady rivals and requests that
keep expiring, and demands that a patient client at each port is served at least every 5 s. At first 18 of 150 seeds failed.

| How it showed | Cause | Fix |
|---|---|---|
| A step that needed two or three busy ends, as a philosopher's does, waited for over 15 s. | Younger steps took each end as it came, so no leader saw them all free. A claim only moved those steps to the root. | `Gathering` keeps the ends of the oldest such request from all steps until each is ready. |
| A client starved behind a rival at its own port. | After a round fell short, a lane got back its place from before the round, though the round's prefix had served it. | Only a lane that was not served gets its place back. |
| A request was in one failing round after another. | Its partners expired on the way, and being in a round counted as being served. | While rounds fall short, held requests are gathered for too, and a partner that is about to expire does not count. |

It also found the third case of [longest-waiting-overtaken](longest-waiting-overtaken.md).

**Wrong guess.** The first check let patient clients pause at any connector. A wide step whose partners never wait at the same time is not enabled, on one shard either.
They now pause only where every step has two ports.

**Cost.** Steps at the gathered ends wait for up to three votes' time: about 0.2 s at one site, and 1 s at 150 ms. Only ends used within the last second are waited for.
After a failed attempt, the next waits for as long as the request has, up to 16 attempts' time.

**Test.** `StarvationTest`. `-Drivalry.first` and `-Drivalry.seeds` choose other seeds.

**Area:** progress
