# A far writer starves behind a rival's doomed rounds

**Fixed.** Two of 5,500 seeds of `sim/seeds gates` broke the bound on waiting. The one that was traced does so without ballots too. Two writers' shards feed a merger, with a filter to one reader and a `lossy` to another.

1. A near client has puts with and without timeouts in flight. A round holds its first, and the second times out.
2. The coordinator dismisses the second, and begins a round for the third. The client's shard cannot refuse the second while the first is held, so that round fails.
3. The far writer's round follows it at the `lossy`, and is void. The near shard acknowledges the abort first, and its puts are planned first again.

Nothing is lost. It needs the same pattern in every cycle, and ends when the near client pauses. No script of 1,650 with steady delays showed the starving.

**Fix.** The lane [drains](lapsing-requests-wait-for-verdicts.md) until the decision on the first put is saved. The decision, the verdict and the next share then reach the home in that order.
That costs the later puts one commit, where waiting for the refusal to be offered would have cost a round trip.

**Test.** `TrueRefusalsTest.noRoundIsBegunInVainBehindARefusalThatMustWait`.

**Area:** progress
