# A lone deploy waited for its own memory

**Found by** an independent model tester of the [memory fixes](../unreserved-memory.md), which had caused it.

**How it showed.** On an idle cluster with 256 MB heaps, a chain of 80,000 syncs got 503 every time. One of 64,000 deployed, and its repeat did not.

**Cause.** A deploy reserved room in `Commons` for its request, and inside that for its check and its placing. Each fitted alone, so none was refused, and the inner one waited for the outer.

**Fix.** `Commons.keepRequest` counts a request against clients, as before, but not against deploys' stages. `Workroom` bounds the requests. The deploy's own body and
connection would have left a narrow range of sizes with the same fault, so a stage also overlooks other uses while they are within a tenth of the heap and 1 MiB.

**Tests.** `CommonsTest.aLoneDeployWaits…`; `faults/isolation/lone_deploy_waits_for_itself.py`, also with `--again`.

**Not chosen.** Refusing a deploy by the sum would have turned away connectors that 0.2.0 deploys. The two figures are peaks of different moments.

**Cost.** While a large deploy is checked, the reservations can add up to more than the shared room. That [killed servers whose shards held items](deploy-beside-items-kills-server.md).
