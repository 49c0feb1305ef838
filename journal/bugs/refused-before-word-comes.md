# A request was refused for a lack that was about to pass

- **Found by** the simulator's oracle of refusals: `sim/seeds mixed` 2023098 and 2037022, and `sim/seeds polled` 2926, 5353, 6724 and 8891.
- **How it showed.** With no fault, a put with a short timeout was refused though it had a step.
- **Causes.**
  1. A partner behind a `lossy` had a gap in its requests, so its port was neither ready nor a reason. One fragment refused at once, and a cut region after 0.5 s.
  2. A part had used up its share of `max-bytes`, which is a 64th of it in a new term. That looked like the limit itself.
  3. A join gives out its last places only while no round is under way. The verdict found the step, saw that the planner had passed it over, and took it for one that is too large.
     A region that is not cut waited only for other shards' rounds.
  4. A high put ruled a low one out, though its expression failed and it was about to be refused.
  5. A verdict reached a fold while a round still held the client's earlier put. It then covered the puts between the two, which a filter drops.
- **Fix.** In the first two cases the end *awaits word* (`LiveEnd.awaitsWord`), and offers and credits say so. No verdict rests on such an end. In its own fragment,
  a request that has waited 0.3 s for that is answered `unknown`. A step counts as passed over only when its join's rounds are over.
  A bad rival is given 0.5 s to go, like an uncertain end, and a verdict covers no put that a fold serves alone. See [the rule](../unseen-is-not-absent.md).
- **Format.** Two new fields of frames, which 0.4.0 skips. It then refuses as it used to.
- **Cost.** Across a cut, a verdict beside a gap can take 2 s.
- **Tests.** `TrueRefusalsTest.aLossyRefusesNoPutWhileItsPartnerLacksARequest`, `TinyLimitsTest.noPutIsRefusedBeforeTheConnectorIsAtItsLimit`, and the seeds in `SimulationTest`.
- **Rejected.** Counting a region with a gap as unsettled. That also stops the shelving of expired requests, and shelving makes gaps.

**Area:** delayed_or_refused
