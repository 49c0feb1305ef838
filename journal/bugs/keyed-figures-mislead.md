# The figures and alerts of keyed buffers misled

**Found by** a model tester of 0.5.0.

| It showed as | Cause | Fix |
|---|---|---|
| A join's seven items were "3 items" and "5 items" on one page. | Each view summed for itself. One counted groups, and one counted a group at an output as one item. | The server gives `items`, `fill` and `bufferedItems`. The items of late groups are counted in the log, from level 3 on. |
| A delay's oldest age and size fell as items became due. | An item got a new date in the outlet, and the size included the delay's own marks. | Age counts from when an item is due, and stays with it. |
| Items that were not due, and idle resources, raised the backlog alert. | Every queue inside a keyed buffer had an age, and so had every fifo. | Only what is ready to leave has one. A fifo whose items leave only to meet others, and come back, is a pool. |
| The critical alert ended with the last server. | Its series ended too. | A recording rule keeps the shard at 0, and `TidelockClusterDown` is new. |
| A drain showed as shards "short of a copy". | `underReplicated` counts a new copy that has yet to catch up. | It still does, since scripts wait for it. `onlyMoving` tells the views. |
| `inspect --key` said that none was found in a fifo. | It printed that for every empty answer. | The reply says what was `searched`. |

**Left.** A pool is found only if its ring lies on one shard, because a layout can gain no field before level 3. One that a service refills by puts cannot be told from a queue of orders that wait for it.
Late groups from before level 3, or one taken in a step that a new leader finishes, put the count of items off until `late` is empty. That needs three inputs or more.

**Tests.** `KeyedFiguresTest`, `CensusTest`, `packaging/alerts-test.yaml`, `keyed_figures_disagree` and `healthy_workflows_raise_alerts`.
