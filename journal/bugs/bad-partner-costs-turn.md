# A bad partner cost a put its turn

**Found by** `sim/seeds mixed 21558`. A connector kept filling a cell with an item on which an expression failed. A put that could fire whenever the cell was empty waited for ever.

**Cause.** Setting the item aside counted as a turn for every source of the failing step. The put had the same age as the rule that filled the cell, and so lost each tie to it.

**Fix.** Only the source whose item goes has had its turn.

**Test.** `SimulationTest` replays the seed.

**Area:** progress
