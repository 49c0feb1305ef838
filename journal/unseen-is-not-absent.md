# Unseen is not absent

**Problem.** Model testers of 0.4.0 showed six false refusals, most with no fault. In each, an end that offered nothing just then counted as having nothing.

**Rule.** An end is ready, absent or unknown (`LiveEnd.mayHaveUnseen`). A verdict supposes that each unknown end is ready, with any item. A region with an unsettled buffer leaves its verdicts to `Closings`.

| Unknown | Until |
|---|---|
| A keyed buffer's end with work pending, or an item on disk | That is done |
| A buffer's end that a round blocks from the other side | The round is over |
| A far source with a lane that has more, and offers only what its filters drop | Its next offer |
| A writing half with a saved credit | It trusts that credit |
| An empty reading half, or a full writing half | The other half has answered a question that was put after the timeout (`Questions`), and what it announced has come |
| An empty or full buffer whose other end is held by another shard's rounds | Those that were under way at the timeout are over (`FarUses`) |
| Any such end in a lower fragment, or a cell that is held there | Its home has answered likewise (`FarQuestions`) |
| A possible rival that another fragment holds | Likewise |
| A fragment that has dropped out of the tree | It is back or silent, or 1 s has passed (`LostFragments`) |
| A port that can be a reason, with a client that lacks an earlier request (`LiveEnd.awaitsWord`) | That has come, or the port's 2 s for it have passed (`Gaps`) |
| Such a port with a client that is [awaited](awaited-clients.md) (likewise) | That is back, or its lease is over |
| A buffer that is closed only since its part has used up its share of `max-bytes` (likewise) | The host has given another, or found the limit reached |
| A buffer's end that rounds at its other end make uncertain | They are over, or their coordinator is out of reach (`LiveEnd.isSettling`) |
| An end that is blocked or uncertain for any other cause | That is over, or [0.5 s have passed](bugs/slow-round-refuses-lossy-put.md#what-the-timer-still-decides). Promise 4 then allows a refusal. No step relies on that end. |

A half whose peer is out of reach is absent, as a cut-off fragment is. If the peer was heard and then takes over a second, a request in the half's own fragment is answered `unknown`.
So is one, 0.3 s after its timeout, whose own fragment awaits word.

| Rejected on paper | Why |
|---|---|
| Acknowledge a put only once its item has crossed | Every put would pay the round trip, and stop in a cut. Now only a refusal pays. |
| End every wait for a verdict after a fixed time | A long search would be cancelled each time, so [no repeat would get an outcome](timeouts-await-a-verdict.md). |

**Format.** The questions are new fields of frames, which 0.4.0 skips. A sender shows that it answers by sending a field of its own, so beside 0.4.0 a half refuses as it used to, at worst a second later.

**Cost.** A refusal at a split buffer takes a round trip and a commit at its reading half, and may meet a partner that comes meanwhile. A reader that polls one keeps both shards at work.

## Only with proof

`Timeouts.refuseFirst` writes every refusal for a timeout. It needs a finished search: the planner's in a settled region of one fragment, or else `Prospects.chance`, which says "undecided" where it used to say "none".

| A refusal used to rest on | Now |
|---|---|
| A question that was too long for a turn | It is answered on another thread, on a copy made after the timeout. |
| A count of spoilt rounds | The question is also put before steps are planned, when a rival from a stream can be seen. A put before a `lossy` always has a step, so after four failed rounds it is answered `unknown`. |
| 64 candidates that were ruled out, or a search that gave up | The search goes on, or gives no verdict. |
| A lower fragment that held the port and saw no step | The root judges. It watches one lacking end at a time, so it may not have asked for the port yet. |
| A step that the planner had not taken | Only if no end is about to become a reason. |

**Failed attempt.** Lending all ends to each new root, and keeping lower holders silent for 0.5 s, mended the handovers. The oracle then showed the same refusal with no fault.

**Cost.** A refusal in a lower fragment takes a round trip to the root, and one more if a far buffer or cell could have served it.

## The oracle

`RefusalOracle` notes, from a request's timeout until two round trips after its refusal, all that each buffer, cell and client of its region had first in line. It reads only the logs and the clients.
The run fails if the reference has a step for the request in every combination of those. A buffer's item or place counts from its commit, and a far request from one round trip after its arrival.
Before these rules, 8 of 1,000 `sim/seeds polled` failed.

It leaves out a fifth of the refusals, whose regions are too large for the reference, and runs with faults other than handovers. A keyed buffer's item counts only once it has reached an output.
