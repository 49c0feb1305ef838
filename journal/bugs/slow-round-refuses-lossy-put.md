# A slow round had a put before a `lossy` refused

**Found by** a model that looked for what the 0.5 s in `Closings` decided. Only the simulator has shown it.

**How it showed.** A `lossy` fed a full `fifo1`, whose reader was 700 or 1,200 ms away. With no fault, a put that timed out during that reader's round was refused, at 2 or 3 of 8 moments. It had a step whichever way the round ended.

**Cause.** The round made the buffer's writing end uncertain, and a verdict waited for such an end for only 0.5 s.

**Fix.** The end says that it is *settling*, in its offers too, and a verdict waits for as long as the round's coordinator is in reach. Release 0.4.0 skips that field and never sends it, so beside it the timer applies.

The same mistake refused a put while its reader was [awaited](../awaited-clients.md) after a redirect. That port now [awaits word](../unseen-is-not-absent.md).

**Test.** `SlowRoundTest` and `SentAwayTest.aPutIsNotRefusedMeanwhile`. The seeds never met this: with the 0.5 s set to 0, all 600 of `sim/seeds polled` passed.

## What the timer still decides

It says when a request that has timed out is refused beside an end that a fault or a limit may keep unusable: a late vote, a paused part, a reader over its limit or a step in doubt.
It lets no `lossy` lose and no low put pass, since a step needs every reason to be certain at its home (`Needs`).

Answering `unknown` there was rejected on paper. That withdraws a take just as a refusal does, so it saves no item. And the client could not go on to its next seq for as long as the fault or the limit lasted.

**Area:** delayed_or_refused
