# A take starved though its two partners had met

**Found by** an independent model tester of the clients (`faults/progress/two_partner_take_starves.py`).

**How it showed.** In `xrouter(in, other, m) sync(m, rare) sync(m, audit) sync(note, audit)`, on one server, a take at `rare` was refused after 20 s in which 50 items went to `other`.

**Cause.** Patience brought a put at `in` and a take at `audit` together, and the wait ended before a step was planned. The search starts at the oldest *source*, which was the put at `note`, so that got `audit`.
A starving put is itself the oldest source, which is why only takes suffered. The same happened if a put always waited at `in`, but was always younger than the one at `note`.

**Fix.** A take's wait that is met becomes a claim in `Rotation`, until a step has fired or none may. So the step with the oldest request goes first, though its writer is younger than a rival's.
If that step is not allowed after all, the rival fires in the next pass.

The tester proposed to let the wait itself last. That was dropped on paper: a wait withholds its own ends, which would stop the request's step too. A claim withholds another end of the rival.

**A wrong first version** gave puts the claim too. One that could not flow then lent its age to younger clients of its port, which `OrderTest.aPutThatCannotFlowLendsItsAgeToNobody` caught.

**Test.** `TwoPartnersTest.partnersThatHaveMetServeTheRequestBeforeAnOlderWriter`, on one shard and across cuts.

## What remains

The take still starves if the notes are put at `in` too, by another client, and filters tell them from the items (`--shared`; `TwoPartnersTest.evenIfThatWriterSharesTheItemsPort`). The fix's author found this by trying variants.
The rival's step then has no end of its own to withhold. A fix would have to hide one client of a port from the search, and has not been attempted.
