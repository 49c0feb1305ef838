# Sum behind cut stops shard

**Found by** an independent model tester of cuts, with `faults/isolation/sum_behind_cut_stops_shard.py`. An expression of two arguments behind a cut broke its shards' engines for good.

**Cause.** `RuleFiring.call` took an open cut wire for an end.

**Fix.** It asks `Blame.isPut`, which knows both. The simulator drew no such expressions, and `sim/seeds mixed` now does.

**Test.** `OwnStateTest`.
