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
| Such a half in a lower fragment | Its home has done the same (`FarQuestions`) |

A half whose peer is out of reach is absent, as a cut-off fragment is. If the peer was heard and then takes over a second, a request in the half's own fragment is answered `unknown`.

| Rejected on paper | Why |
|---|---|
| Acknowledge a put only once its item has crossed | Every put would pay the round trip, and stop in a cut. Now only a refusal pays. |
| End every wait for a verdict after a fixed time | A long search would be cancelled each time, so [no repeat would get an outcome](timeouts-await-a-verdict.md). |

**Format.** The questions are new fields of frames, which 0.4.0 skips. A sender shows that it answers by sending a field of its own, so beside 0.4.0 a half refuses as it used to, at worst a second later.

**Cost.** A refusal at a split buffer takes a round trip and a commit at its reading half, and may meet a partner that comes meanwhile. A reader that polls one keeps both shards at work.

**Left.** `Closings` still refuses without proof in two cases: a request whose rounds were spoilt several times, and one whose question is too long for a turn while the planner is at rest.
The simulator does not yet check each refusal against the reference.
