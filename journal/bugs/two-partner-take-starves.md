# A take starved though its two partners had met

**Found by** an independent model tester of the clients (`faults/progress/two_partner_take_starves.py`).

**How it showed.** In `xrouter(in, other, m) sync(m, rare) sync(m, audit) sync(note, audit)`, on one server, a take at `rare` was refused after 20 s in which 50 items went to `other`.

**Cause.** Patience brought a put at `in` and a take at `audit` together, and the wait ended before a step was planned. The search starts at the oldest *source*, which was the put at `note`, so that got `audit`.
A starving put is itself the oldest source, which is why only takes suffered. The same happened if a put always waited at `in`, but was always younger than the one at `note`.

**First fix, in 0.5.0.** A take's wait that was met became a claim in `Rotation`, which withheld another end of the rival's step.

The tester proposed to let the wait itself last. That was dropped on paper: a wait withholds its own ends, which would stop the request's step too. A claim withholds another end of the rival.

**A wrong first version** gave puts the claim too. One that could not flow then lent its age to younger clients of its port, which `OrderTest.aPutThatCannotFlowLendsItsAgeToNobody` caught.

**Test.** `TwoPartnersTest.partnersThatHaveMetServeTheRequestBeforeAnOlderWriter`, on one shard and across cuts.

## When the writers share a port

The take still starved if the notes were put at `in` too, by another client, and filters told them from the items (`--shared`; `TwoPartnersTest.evenIfThatWriterSharesTheItemsPort`).
The rival's step then has no end of its own to withhold.

**Fix.** A take whose wait is met is *overdue*. It counts as a seed of its own age, so the search starts from it before any younger source, and after any older one. The claim is gone.

**A wrong guess.** That was taken for the whole cause, and by itself it served no take in 20 s. No wait ever began. The question "what step could this take have?" supposed an item only at a source that had none,
and `in` always had a note. A source that has passed the request may now also get an item besides those that it has. It still counts as a partner only once an item that suits has been seen there.
With both, the take is served on one shard and across cuts.
