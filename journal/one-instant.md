# One instant for a step across a cut

The manual has [today's rules](../docs/internals/rounds.md#one-instant). This page has the reasons.

The lease described here has been replaced by [second looks](bugs/lossy-misses-earlier-take.md).

## Problem

A round held "no take waits at x" when its share reached x, and bound a take at y whenever its share reached y. A hold keeps other steps from a
port, but not requests. So with y's share delayed by 240 ms, an item went to a take at y that was sent after a take at x had been saved and missed it.
That breaks promises 3 and 4. It showed in 1 of 6,000 seeds, and on a later commit in none of 20,000; `OneInstantTest` shows it every time.

It has relatives. A coordinator binds its own takes only when it decides. A round can count on places that a later take frees. And a step
that was planned earlier can bind a late take, and so drag along the steps behind it.

## Options

They were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Cut a round short when a request arrives at one of its reasons | The news races with the decision. Asking again after the votes closes the race, but two slow readers would cut most rounds of a broadcast. |
| The step takes effect when it is planned, and binds only takes that its coordinator knew of | It must not pass over a take that it did not know of either, so slow readers cut it again. It needs a version at every end, and a buffer's other end can still rely on the state from before. |
| The step takes effect when it is decided, and no request is saved against it until then | Chosen. At the decision every end is held and every take bound, so all the relatives go at once. |

Without synchronised clocks, fragments can agree on an instant only to within a round trip. So either a request waits that long before it counts,
or steps fail for as long as requests keep arriving, and a `lossy` is then no faster than its slowest reader.

A silent coordinator must not keep a request unsaved, so the reliance is a lease: twice the time that rounds have lately taken, from 100 ms to 3 s. A round that is
decided later gives up those steps and plans them afresh. This assumes that two clocks run at about one rate, and nothing about the time of day.

## The price

A request that meets such a round is saved up to a round later than others, and a failover in that time erases it like any that is on its way.
It can be served meanwhile. The simulator's other oracle, that a request is in the log from the first commit after it arrived, had to allow for that: it now
holds these requests to the longest lease, and `OneInstantTest` to the round's end and to the first lease. Ports that nothing passes over are as before.
