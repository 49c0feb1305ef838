# A timed request hung beside a root of 0.4.0

**Found by** an independent model tester of [another fix](departed-rival-refuses-low-put.md), which it first suspected. The cause was 4f3462b6, so no release had it.

**Cause.** A new holder of a port left the verdict on a request without partners to the root, and a root of 0.4.0 left it to the holder.

**Fix.** Until `upgrade --finish` the holder refuses it, as in 0.4.0.

**What remains.** For that long, it may miss a far partner. That is from reading: one try with a merger did not show it. A root that said whether it judges would narrow that to roots of 0.4.0.

**Since 0.6.0** no server runs beside 0.4.0, so the holder's verdict and its test are gone, and nothing remains.

**Area:** upgrades
