# A low put was refused for a high item that had left

**Found by** the simulator's oracle of refusals: `sim/seeds polled` 19496, 22936 and 23181.

**Cause.** A lower fragment had given the high item to a take. The root still had its offer, and ruled the low put out by that.

**Fix.** In a region with a priority or a `lossy`, what a far end has offered is [unknown](../unseen-is-not-absent.md) while another fragment holds it, until its home has answered a question.
So it may serve the request, and rules nothing out. Ports answer too, since a high put leaves in the same way.

**Format.** Offers of ports now have the field that says so. One of 0.4.0 is not asked.

**Cost.** Such a refusal takes one more round trip.

**Test.** `TrueRefusalsTest.aLowPutIsNotRefusedForAFarHighItemThatHasBeenTaken`, and the seeds in `SimulationTest`.

**Area:** delayed_or_refused
