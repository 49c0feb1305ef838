# A put that has a step is refused after its coordinator fails over

A client had two puts with timeouts across a cut. The coordinator decided a step for the first, and dismissed the second, which had none. A verdict names only a limit, so it covered the first too.
The coordinator then fell before its commit was saved. The first put's round was aborted, and its shard refused it on the old verdict. `sim/seeds gates 6330` found it, on a client that had no ballot.

A lane now forgets its verdict when a round that held it fails, and the holder judges its requests again. `TrueRefusalsTest` has the case.

**Area:** delayed_or_refused
