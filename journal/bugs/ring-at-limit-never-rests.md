# A ring at a limit never rested

**Found by** a model that ran new seeds: `sim/seeds mixed 3209756` never ended, and took 11 GB.

**How it showed.** A cell and a `fifo1` passed a value round, with a tiny `max-bytes` and no client. The engine fired as fast as it could, and logged each step. A server would have spent a core and its disk on that.

**Cause.** Steps that serve no port have a budget, which news from outside renews. A limit that was reached or lifted counted as such news, and each step of the ring did one or the other.

**Fix.** What a part's own steps can cause renews nothing: limits of storage or memory, and loading from disk.

**Wrong guess.** The stack always showed an expression, so a value that doubles or an unpriced function was suspected. The value was 1 throughout.

**Test.** `InnerStepsTest.evenIfEachTurnCrossesALimit`.

**Area:** isolation
