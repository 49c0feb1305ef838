# Tests and leads after 0.4.0

## What independent model testers did

| Part | What held | Bugs shown |
|---|---|---|
| Clients, on 0.4.0 | | 4 |
| The core, with a record checked against the promises | About 200,000 operations under kills, pauses, cuts, wiped disks and moves: nothing lost, doubled or altered | 4 |
| The operator's tools | Backups, restores, adoption and drains under load; a rolling upgrade from 0.4.0 and back | 6 |
| The first fixes of changes, clients and tokens | Revocation and expiry on three servers; workers with bad results | 8 |
| The fixes of expressions, limits and backups | A mixed cluster with admin calls; a backup of 0.4.0; 240 random connectors with bad items | 4 |
| The later fixes of clients, redirects and changes | A rolling upgrade and back with three kills; 21,000 items through writers that kept closing | 3 |
| The rule of refusals, pools and limits | 133,000 operations under cuts and old disks; 30,000 steps of random cut connectors with `#RBA` atoms | 4 |
| Disks and recovery | 810,000 puts through power cuts, disk errors and full disks | 2 |
| The clients again | Three libraries over TLS with tokens of 9 s, under kills, moves and cuts | 10 |
| Halts, level 2, patience and first items | A rolling upgrade from 0.4.0 through `upgrade --finish`, with backups and restores | 4 |
| Closing writers, leases and the catalog's recovery | A mixed cluster with backups and 300 erased workers | 4 |
| The core again, with a record | 274,000 operations in 23 rounds of faults; 25,000 rounds of random cut connectors; 8,000 timers, none early | 4 |
| Changes, blame, long numbers, and libraries across releases | Dead letters in 11 layouts; relays under partitions | 10 |
| Upgrades with credentials, and small heaps | 69,000 operations from 0.4.0 and back, with a kill in `upgrade --finish`; five restores with kills | 2 |
| The fixes of partners, dead ways and closing writers | 2,660 items through eight frozen ways | 8 |
| The fixes of handovers, refusals and leases | Three `lossy` shapes under upkeep and kills, also beside 0.4.0 | 2 |
| The second fix of partners, and a proxy's reset | 600 items through 12 resets of each reader | 5 |
| The fixes of timers, order and patience | 1,600 timers, none early; 966 steps of router trees in order | 2 |
| The core, with a checker of its own | 452,000 operations in 62 rounds of faults and 224 changes or moves. It judges no limits, libraries, security or restores. | 5 |
| The clients and connectors | 600 random writers with bad values, cancels and closes | 7 |
| The operator's tools, from the leads | 6,717 items through 19 rounds of kills and changes of release | 7 |
| The fixes of those finds, by six testers | 5,500 timers, none early; 780 chained changes; upgrades from 0.4.0 and back | 10, of which fixes had caused 8 |

Each bug has a page in [bugs/](bugs), or a line in the README. Many were caused by fixes.

Real servers of 0.4.0 rolled to 0.5.0, back, forward and through `upgrade --finish`, under load and kills. The record of that run was clean, and so was that of another at e84b332e.

## The model of admin calls

`AdminModelTest` makes 48 random calls on two connectors, crashes the catalog's leader in some, and twice goes back by `restore` or `adopt`, at times with a `recover`. It found
[one bug](bugs/repeat-denies-its-change.md), and then passed 42 seeds. Its recoveries lose nothing, and its queues are too small for chunks.

## All fixed cases

The 600 that are no guards ran on a489420a, six at a time, at a load of 50 to 120 on 32 cores. Nine failed. Those ran again on fd9698fb, at a load of 30 to 50.

| Case | First run | Second run |
|---|---|---|
| `wiped_copy_fetches_backlog --way replace` | [A bug](bugs/failed-deletion-counts-as-bug.md) | Passed with its fix |
| `killed_workers_leave_nothing --workers 10000` | [A wrong test](changed-tests.md) | Passed once mended |
| `failover_many_clients` | 5.9 s | 7.5 s, and 9.2 s on a quieter machine. It is now `open`. |
| `absent_home_refounds_forgotten_shard` | The script gave up before its `recover` of the catalog had answered | Passed |
| `even_overload_demotes_nobody` | One demotion, which is a known issue | Passed |
| `one_address_serves_all --way balancer --hidden silent`, `slow_link_keeps_lead --fault thin`, `leader_hidden_from_clients` | 9 to 10 s | Passed |
| `large_put_never_crosses_slow_link`, Python's late takes | Both values crossed twice | Passed |

Nothing was fixed for the last six. The load is the likely cause, but that was not shown.

The 688 that were no guards at 850a96c4 ran there, at a load of 35 to 135. Eleven failed.

| Cases | Cause |
|---|---|
| `large_item_breaks_relay` | [A bug](bugs/relay-counts-item-twice.md) |
| `returning_server_never_rejoins` | [A bug](bugs/lost-lead-counts-as-bug.md) |
| Eight with Java programs | They met JDK 17. `faults/check` now gives them 25, and they pass. |
| `cancel_flood_stalls_neighbour --how puts` | A wait of 2.5 s. Nothing was fixed, and it passed later with 1.3 s. |

## Leads

These are from reading, unless a row says otherwise.

| Where | Suspicion | How to try it |
|---|---|---|
| `Enclosure.leastLetterBytes` | It starts afresh at each failover, so dead letters may grow by an eighth of `--max-bytes` each time. | Fail over at the limit. |
| `Renumbering.noteFork` | Two forks at one version of the catalog may skip step ids only once. | Recover twice without the catalog. |
| `Effect.Note` | After a step back to 0.4.0, notes may push real entries out of a port's 256 erased names. | Go back with many saved requests under tokens. |
| The record | Seen once each: two short takes in a ring were refused 7 s after a fault, and a connector with 700 KB items stood for 7.6 s. | Record on quiet cores. |
| A lost reading shard | Seen once: eight short puts came though they were not acknowledged. They were probably `unknown`. | Log the answers. |
| `ParkedSessions.eraseNote` | It may clear a client's note while a lower seq is still parked. | Let the higher one expire in a change, and fail over. |
| `Open.withdraw` | It keeps the generation, so a delayed stream may act after `close()`. | Hold an opening back in a proxy. |
| `Lineage` | A copy of the catalog on 0.4.0 may drop its new fields in a snapshot. | Change twice in a mixed cluster. |
| `dead retry --all`, `dead drop --all` | With over 2,000 letters, a later batch's refusal may say that nothing changed. | Pause the shard between batches. |
| `Relocation.move` | If heaps shrink after a part has left its source, the move may wait until they grow. | Restart in a move of 600,000 open groups. |
| Retried letters | Seen three times in a mixed cluster: one passed an old transformer and then a new one. Probably 0.4.0 judged the retry. | Note the catalog's leader at each retry. |
| `Gaps` | Two clients that keep skipping seqs may hold a `lossy` most of the time. | Retry every 5 s. |
| `AwaitedClients.expectErased` | A `lossy` that is added within 1 s of a move may pass an erased take. | Move, and change at once. |
| `Bearers.check` | With a quick supplier of tokens, it may withdraw puts that have yet to be repeated. | Renew beside large high puts. |
| Java's writers | Seen once: a blocked one at a priority took half the pool of requests, up from 1 MB. | Add a high writer and a quick reader. |
| Libraries' workers | They take again without reporting a refusal for the search's limit. | Work at such a port. |
| Shelved joins | With two that are too large in one connector, neither may be purged. | Shrink the heaps. |
| A step that is too large | A `lossy` may still lose its item if that is a cell's or has a partner, or the dead letters are full. | Vary `large_step_costs_lossy_items --way stored`. |
| Initial items | A new value for one is no edit, so it may reach a held item's partner. | Change a `fifofull` before a join. |
| A change of 6,000 joins | Seen once: 29 s, up from 20 s before partners were checked. | Repeat on quiet cores. |
