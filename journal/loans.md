# Negotiation by loans

**Problem.** An offer bound nobody, so a lower fragment could use or time out a request on which a higher one was planning. Each starving
request had added a heuristic with timers of its own: claims, reservations, gatherings, lookouts, handbacks, stays, lingering, last calls and
echoes. A dozen known issues remained, and a take with a timeout of 0 never read a `variable` on another shard.

**Choice.** Each end has one holder, which alone plans on it and times its requests out. The tree is depth-first, so all who could want an end
lie on one path, and "the higher wins" needs no shared clock. The patch's docs/architecture.md has the rules. Two other ways were weighed in a model of
explicit steps, and not built. One decider for everything made near steps pay the root's distance, 164 ms against 2. Passing tokens by age cost
23% of contested steps, and nobody asks for a request that is used before it is seen.

The plan had nine rules: hold, ask, attempt, hand back, keep a reason, close, look, lose and patience. This is what became of them in the engine.

## Keeping a reason

This was the largest risk, since the model listed steps and the automaton searches. It needed one new question, `Prospects`: is there a candidate
through this atom, if those ends were ready? The fragment's cut wires are left unerased, so an own step is one through them. `Survey` asks, watches one
end that the candidate lacks, and asks again without it, until no candidate is left.

## Rules that were wrong, or needless

| Planned | What happened | Now |
|---|---|---|
| The home recalls an end, and waits for it. | A middle fragment holds ends for good that the root wants now and then. In a ring, a near pair then waited for a far or silent third (`RingTest`). | The home revokes the loan at once, and refuses the old holder's shares. That also saves a round trip. |
| | A holder that was revoked before an offer told it of its loan never asked again: 6 of 4,000 seeds stuck. | Whoever loses a loan counts as asking. |
| | A revoked round left its ends *broken*, which was offered as blocked. The root saw its oldest step disabled each time, and served a younger one for ever (rivalry seed 37). | A broken end is offered as held. |
| Attempts are objects in a queue. | The automaton cannot leave out one step, only an end. | An attempt is its withheld ends. Any news puts them back, and the search finds the oldest again. A step that does not fire costs nobody a turn (`Step.propose`). |
| A loan stands until a lower step is enabled, and is handed back once for each request. | The holder would have to watch for every lower step at every end that it keeps. | It keeps what the survey needs, and answers for all steps there. It returns the rest behind its last share. |
| | A step was left to a lower fragment that saw less, and so needed one more reason, which it did not have: 1 of 5,000 seeds stuck. | Such a step is the higher one's own. |
| A watch stands until it trips. | The first near step after a far one then waited for the far site, however much later. | A fragment withdraws its watches when its rounds are over and no own step is awaited. |
| An end is borrowed for good if nobody below can use it. | Quaymark's pairs of filters could drop an unknown item, though they never do. It made 159 asks and 1,326 loans in 8 s. | A source whose only lower steps are drops is shared once the first is seen. Quaymark makes none. |
| A dismissed request is gone. | Hiding its whole lane until the home had refused it starved a client that pipelines. The timed simulator found that in 2 of 300 seeds. | Only the mirror's cursor passes it. |
| A new leader makes one attempt over its shared ends. | | Its ends begin as a loan to the root, which made the echo needless. |
| Patience withholds all of a step's ends for up to its age. | A reader that rests for seconds stopped a quick queue for 1.1 s at a time, and a join that waits in vain cost 11% of two queues' pace. | It waits for the rarest end first, and then only as long as the others usually take. The gap is under 0.5 s, and the cost under 5%. |
| | A wait of 1 s was always in vain at round trips of 600 ms. | The round trips come on top. An echo times the route before the first vote. |
| | Looking for passed requests every 50 ms left the ring's turns at 155, 55 and 99. | An end whose last wait helped is looked at before every pass. |
| | Two far clients that poll are each away for a round trip, and may never be heard together. | A dismissed port is expected back for one vote's time. This is part of patience. |

**The look was not built.** It would replace second looks with a ping and a watermark, and weaken what an absence promises: a far take could miss
an item that a later near take gets. It was planned because pollers could spoil every instant. With closing they cannot. A request that spoils an
absence stays until the step has been tried with it, so each try adds a port. The branching `lossy` of `StarvationTest` passes, and the
timed simulator holds such connectors to the same bound. In the worst case a step needs one more try for each port on whose absence it relies. The look would
also have made safety rest on offers. It would delete about 700 lines.

**A fault of phase 2 that the bound found.** A round that waits for several places of a buffer was passed by smaller ones for up to 250 ms. And two rounds
that were decided together counted on the same place, so the same writer's was aborted each time. Rounds now leave the places that earlier ones need.

## Checking the checks

The timed simulator at first missed a planted bug that ignores all watches. Its hosts sometimes relay without firing, and so offered a take before a near step could use it.
Timed runs now take only whole turns, and catch it. `spec/loans.pml` held without loan numbers in wishes, so that is not among its rules.

## Figures

All are from `Lockstep`, on simulated time, before and after.

| Case | Before | After |
|---|---|---|
| Ring of `LoansTest`, round trips of 4, 10 and 12 ms, one put each: turns in 5 s | 166, 99, 66 | 84, 82, 83 |
| The same, with no patience | | 165, 1, 164 |
| With 64 puts each | 11,680, 5,280, 5,280 | 5,408, 5,280, 5,280 |
| The same, with no patience | | 10,624, 64, 10,560 |
| 32 near puts beside 32 of a rival 80 ms above: near and far steps a second | 3,180 and 163 | 256 and 188 |
| One put each | 99 and 5 | 8 and 5 |
| The rival is 80 ms below, 32 puts each | 15,996 and 188 | The same |
| Quaymark's `gate` and `clearance`: bytes allocated for a step | 9,333 and 7,792 | 8,903 and 7,595 |
| 400 writers whose leaves drop four items in five: bytes for a step | 7,949 | 14,190 |

Patience costs the ring a quarter of its steps, and is what makes it fair. **Near steps beside a busy far rival above them now get its pace**, since
they get equal turns. They had 20 times as many. **A shared source costs a loan and a return for each item that goes up**, which took 1.3 to 2.5 times the
processor time on a busy machine. Folds would end that.

## What remains

Each is a piece of its own.

1. **Patience as a connector's setting.** The engine reads `Host.patienceNanos`, which is always 1 s. It needs a flag of `deploy`, and a field in the catalog and in `Part`.
   Two buffers whose room takes 4 s to come back starve with 1 s, and do not with 5 s (`NearStepsTest`).
2. **A new leader's timers.** `Introductions` still gives up after 300, 700 and 1,200 ms. After a slow election two promises conflict: to run again within 2 s, and to serve the oldest first.
   At round trips of 260 ms, hearing a neighbour takes longer than an election of 1.6 s leaves. `OrderTest` asserts the first and skips the second. Choosing order would also need an answer from
   neighbours that are asleep, not installed or not running.
3. **Whole buffers.** A share waits 400 ms for rounds that rely on the other end. At round trips of 600 ms a high writer lost try after try, and at 9 ms a break of 30 ms broke the bound. `WaitBound` leaves such regions out.
4. **Order among steps that lose.** `Precedence` still leaves out rounds with an absence. Order behind a chain of over 30 routers is the automaton's, in `Outlets`, and is also as it was.
5. **A cut-off rival.** While it has a request for an end, it decides the lower steps there, and they are in doubt if it is cut off.
6. **Asking with the share.** A far step at a shared end takes one round trip more than before, unless a watch or its last step has brought the end. A share could count as the ask.
7. **Folds**, and with them the cost of shared sources.
8. **The look.** As before, a low put flows only if no high put comes during its round, so short gaps in a far high stream go unused. A timed seed showed a low put that had timed out
   being tried for over 12 round trips. Its tries are now counted, and only the look would serve it.
9. **A million random connectors** against the reference. That takes about ten core-hours.
