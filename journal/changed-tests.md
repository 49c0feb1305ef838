# The tests that changed after 0.2.0

A wrong test may be replaced only by one as strict. An independent model reviewer, who had written none of these changes, checked those from cbfca99 to 443b7dd.
The verdicts come from reading, unless a run is named. Changes of signatures and types alone are left out.

## Less strict, and now restored

| Test | Was the old one wrong? | What was lost | Now |
|---|---|---|---|
| `LogTest`, a flipped bit before the last batch | No. | It ran only without the outline, which a real folder has. | It runs both ways, and passes. |
| `GroupTest`, a follower that loses sight of its leader | Yes: a cut link is now bypassed. | No test cut one real link and then checked the term. | `norDoesOneWhoseLinkFromTheLeaderIsCut` does, and passes. |
| `InheritanceTest`, gathering items | No, the check moved to `Room`. | The exact boundary of what fits. | `RoomTest.whatJustFitsIsLetIn` has it, and passes. |
| `faults/progress/doubt_blocks_other_clients.py` | Yes: relaying hid its bug. | The new one asked the cut-off server for the leader, and so had no verdict on either release. | It asks the port's own server. It fails on 0.2.0 and passes now. |
| The audit's load for the balancer (04d8025) | No. | Doubling it hid [a bug](bugs/balancer-overrates-local-servers.md). | 12,000 again. |
| The audit's wait in a cut (04d8025) | In part: a put must wait behind a stuck take. | It excused a server that was back, and no longer asked for a step before the heal. | Both are checked again, with tests. A server that is only cut off must also answer in time. |

## As strict

| Test | Was the old one wrong? | The new one |
|---|---|---|
| `Vigil` and `OpenRounds` | Yes: it took the engine's word that a request was put off. | Stricter. `OpenRounds` for a time excused any round of the port's shard, for up to 3 s. It is gone, and a request counts from its first commit. |
| `OneInstantTest` | Two cases expected a request to be put off. | Stricter: it is saved at once, and stalls of 10 and 60 ms replace 150. |
| Three deleted planted bugs | Their code is gone. | `save-after-round` takes the place of two. It was run with `ignore-saved-requests` and `refuse-while-recalling`, and 1,500 seeds caught each. |
| The simulator's `Connection` and `ProgressOracle` | They excused too much. | Stricter: no client may supersede itself, and only the clients in doubt may wait. |
| The simulator's `Auditor` | Yes, a share may now be logged again. | It allows only takes in place of losses, before the decision. |
| `AgreementTest` | It let an item be set aside too easily. | Stricter for that, and for other clients of a used port. A used put port may be a reason, which is then checked as one. |
| `DeadlockAgreementTest` | Yes, it counted steps that are never run. | It follows the manual. |
| `AutomatonTest` | Yes: 0.2.0's manual says that a shut branch condemns nothing. | It keeps the refusal, with a take, and adds the loss without one. |
| `DiagnosticsTest` | The grammar changed. | The same text is still refused, one token later. |
| `LanguageTest` | Yes: it expected a set to have 3 twice. | `7%5` tests the same operator, and a new row tests the duplicate. |
| `ArchitectureTest` | No. | It exempts one class, whose caller waits for its thread. |
| `CatalogFaultTest` | Yes, a change now asks its target for room first. | It blocks the shard later, with the same assertions. |
| `LogTest`, torn tails | Yes, they tore writes that had been confirmed. | The same assertions, and `DamageTest` has the other case. |
| `DamageTest` | It counted calls of `close` as part of opening. | Every call of opening still fails in turn. |
| `HttpApiTest` | Yes, it raced a sample. | The same assertions. |
| `OfflineCommandsTest`, `BodyBudgetTest` | No. | They keep the old cases and add more. |
| `WhyTest`, `InspectTest` | Yes, a cut link is bypassed. | `BrokenLinksTest` has both checks, behind a cut that cannot be. |
| `failures.test.js` | Yes, a server without a majority cannot know that others are down. | The case with a majority still asks for "down". |
| `test_tokens.py` | Yes, it asked for a false rejection. | It allows either code where a race decides, and pins each in a case without one. |
| `end_a_loop.py` | No. | It has 500 sessions twice for 1,000 once. Run against 0.2.0's client, it hung in 3 runs of 3. The old program passes on the new client. |
| The conformance drivers | `close` can now fail. | They ignore that only between tests. |
| `RandomRewiringTest` | No. | Its seeds draw other cases, of more kinds, and judge four changes for one. |
| The time limit of `cli`'s tests | No. | It moved to the module's `pom.xml`, and is still 5 minutes. |
| The other fault scripts | No. | Types only, apart from new variants. `wide_deploy_stalls_shard` has one with a heap in which its connector is not refused. |

## Changed with the product, at a price

| Test | What the product no longer does |
|---|---|
| `InheritanceTest`, editing both sides of a buffer | The old case was harmless, but cannot be told from a filter that crosses the buffer. It is now refused while the buffer holds items. |
| `WaitingPutsTest` | Its seq 20 became 11, since a stream that lacks its next put is no longer held back. Only the shard's limits bound such a stream. |

## Earlier changes that nobody had checked

| Commit | Verdict |
|---|---|
| 6801114, `BenchTest` and `WhyCausesTest` | Right, and as strict. The 8 s are for setting up, and no assertion rests on them. |
| c4e4589, the last repeat | Right. It excuses only what was sent in a run's last 100 ms. |
| 6c7a936, `BackPressureTest` | Right, and stricter. 64 MiB is still asked of a heap with room for it. |
| f8b06e6, `CrashTest` | Right, and stricter: the take must get the item in the put's step. |
| 8e47dee, `FailingDiskTest` | Right, and as strict. Only c's disk can bring the records back. |
| 3065338, the audit times only puts that avoid failing servers | Right: the others queue behind their own predecessors. The audit still judges their timeouts. |
| 7303863, scripts in place of seeds | Right. The scripts are sure where the seeds were not. |

Two gaps of that time were not closed by this check. The audit cannot judge a loss before a request counts as saved, and `spec/gate.pml` lacks three changes of the gate.

## Changed with the watermarks

An independent model tester of stale requests, who had not written e153809f, checked these by reading.

| Test | Verdict |
|---|---|
| `GenerationsTest.aLateRequestIsKeptOutEvenWhenItsTombstoneHasGone` and `andWhenOnlyTombstonesOfResumesAreLeft` | As strict. The stale assertions are unchanged. A fresh request may be asked for once more, only in a generation no newer than itself, and must then open. |
| `GenerationsTest.aShardThatIsShortOfMemory…` | As strict. Both stale assertions and the bound on the size are unchanged. |
| `GenerationsTest.aNewNameGetsPastLostTombstonesIfItFollowsALaterErasure` | As strict. It shows the watermark as a server now does, and the last `SUPERSEDED` stays. |
| The planted bug `admit-replaced-session` | As strict. It disables the same check, and the patch applies. The tester did not run the simulator. |

## What the restored audit showed

Each ran once, with seed 1, on three cores of a crowded machine. `audit/full` was not run as a whole.

| Run | Result |
|---|---|
| The probes | One of 319 expectations fails: [takes that begin together](bugs/takes-at-once-pass-older-writer.md). |
| `presences`, with `kill-all` and `pause` | Exit 1: four steps passed a request that [lay unread](bugs/connections-lie-unread.md) for up to 4.9 s. The clients went on through `unknown`. |
| The same after that fix, beside a build | Exit 4. No promise was broken. Requests lay unread for up to 1.4 s at the cold start, and a pause cost 2.33 s. |
| `moves`, with `balance` | Exit 0. |
| `absences`, with `terminate-in-cut` | Exit 0, with a wait of 1.61 s. |
| `feeds`, with `empty-disk-in-cut` and `kill-in-cut` | Exit 4: 2.23 s after the empty disk's return, where 0.2.0's audit had 4.6 to 6.9 s. The kill cost 1.65 s. Two requests lay unread for 1.2 s. |
| `wide`, with `kill` and `redeploy` | Exit 4. No promise of safety was broken. One put waited 6.31 s as the restarted server took its shard back, and others 3.3 and 2.8 s. Six requests lay unread for over 1 s. Six servers had overloaded the cores, and no other cause was found. |

## From 443b7dd to 31185427

Another independent model reviewer checked these, commit by commit. Again the verdicts come from reading, unless a run is named.

### Less strict, and now restored

| Test | Was the old one wrong? | What was lost | Now |
|---|---|---|---|
| `OperatorTest`, `inspect` | No. | An answer with a wrong fill was skipped. | The fill must be 1 unless a shard is named as unreachable. It passed 11 runs. |
| `DataFolderTest` | It was weak from the start. | It passed if `isPutBack()` was always false. | It must be true wherever files have birth times, and is. |
| `DoubtTest` (87e1da78) | No. | The cut after a shard's single step, with its bound on the gap. | It is back beside the new form. Its four cases that were expected to fail pass too. |
| `PledgesTest.aLocalStepDoesNotWait…` | Its 10 ms conflict with [the order of writers](bugs/new-leader-passes-older-writers.md). That fix costs 300 ms. | No request came right after the failover. | Both forms run, and must be done 310 ms after it. |
| `DurableWaitingTest.aPortThatSavesForItsSuccessor…` | Yes: it wanted a put to outlive the session that the freeze had ended. | Nothing showed that the item can still flow. | The writer repeats its put, and that alone fires. |
| `memory_soak` (defacd22) | No. | Its 16 loads had 87 s in place of 280, and three were cut short in a run. | They have 280 s again. In one run all ended, though two could not reach the overloaded servers, and no server died. |
| `fast_clock_revives_abandoned_backup` | No, but it passed without the fix. | The tester's case with one clock ahead. | It is `--when tuesday --one`, and passed its run. |
| `restored_catalog_deletes_copies` (88d45fd6) | `--way grow` ended in an `IndexError`. | The default became `drain`, so both rows of `cases.txt` ran that. | `grow` is mended, and is the default again. See below. |

`grow` gave all 10 items in three runs of four. In the first, on three cores shared with `memory_soak` and a build, the queue's shard had no leader in time, and gave none. That run's logs were not kept.
In the other three, `status` was still unhealthy 18 s after the later catalog was put back, which the script does not judge. One run's logs show why. The earlier catalog had moved another shard, and two of its
servers then took the later backup for the older one and ran no copy. `status` asked for `recover`. That was not tried, and the shard held no items.

### As strict

| Test | Was the old one wrong? | The new one |
|---|---|---|
| `large_step_waits_unexplained` | No, but its step now fits. | `--fan 50` has the old check, and a row in `cases.txt`. It passed its run. |
| `undeployed_takes_stop_neighbour`, `saved_puts_crash_smaller_heap` | The second counted deaths too early. | Stricter: kept takes must be repeatable, and late deaths count. |
| The scripts that share `histories.py`, and other shared set-ups | No. | The same steps, waits and verdicts. |
| `last_call_passes_older_writer` | Yes: a put that expired with the run counted as passed. | The same verdict, and the older put waits longer. |
| `OneInstantTest.takesThatKeepExpiring…` | Yes: it took a refusal after the step for one before it. | The same claim, also with two readers. |
| `StarvationTest`, `ChurnTest`, `InheritanceTest` | They were expected to fail. | Stricter: the cases are asserted, with the same limits. Seed 4099 is a new expected failure. |
| `Rivalry` | Yes, at four shapes a pause can disable the step. | Only those have no pauses. The draws and limits are unchanged by default. |
| `MemoryTest`'s fans | Equal results are now one value, and so fit. | They differ, under the same assertions. A new test has equal ones. |
| The `Auditor` | It allowed too much. | 41958d02 and 26d54f92 each loosened a condition. Since 14de8074 both conditions apply, and it is stricter than at 443b7dd. |
| `OrderTest` | Yes, its reader was always the root. | It has the root and the other places. |
| `ChangesTest` | Yes: "overtaken" denied an effect that may have happened. | The same cases must say "uncertain". |
| `GenerationsTest` | The leader may now ask again first. | It follows that question as a server does, and a new test pins it. |
| `DeployTest`, a forced undeploy's count | Yes, its second put was a repeat. | The same assertions. |
| `EvaluationLimitsTest` | It pinned a design that was replaced. | It pins the new one as exactly. |
| `RandomRewiringTest` | No. | Its seeds now take all four kinds of ring in turn. |
| `CommonsTest`, an expected failure | No. | Its deploy has 83 MiB for 120, and still shows the bug. |
| `CrashTest`, `StalledStreamsTest`, `CallersTest` | No. | Each lost a check for a time, and has it again. Held-back writers may now be read in place of being ended. |
| The sample of format 4 | No, the format is unreleased. | It has two more effects. The samples of released formats are untouched. |
| `TokensTest`, `AdminTest`, `InboxTest`, `EngineHostTest`, `SocketsTest`, six planted bugs | No. | They follow signatures and moved code. The planted bugs were not run. |

### Tests that are expected to fail

Those on real threads in `AbandonedHistoryTest`, `ClosedPortsTest` and `DeployTest` would have failed if a race hid their bug. They now skip themselves when it shows, and pass otherwise.
Their set-up can fail like any test's. The rest compute their result, or run on simulated time for a fixed length, so only a change of the code can turn them.
Those of `StarvationTest`, `NearStepsTest` and `OrderTest` gave the same figures in two JVMs. In `IntakeTest` a pulse of one day decides the result.

### A sentence in docs/clients.md

[The condition on a client's death](bugs/death-during-failover.md) narrows that sentence, but not what 0.2.0's documents promised together. The sentence named no time, and linked to docs/promises.md.
That page withdrew a request on the close of a connection "to a live server", and a dead client's requests "at the latest by their timeout or lease". Both still stand.

## From 31185427 to 36974966

A third independent model reviewer read these, the restorations above among them, and ran the tests that are marked so. None was deleted, and none lost an assertion.

| Test | Verdict |
|---|---|
| `DurableWaitingTest`, three returns after a freeze | Stricter. The requests come back after 1.7 s in place of 0.7, and the lossy must lose again 0.4 s later, as before. |
| `DurableWaitingTest.aPortThatSaves…`, `PledgesTest.aLocalStep…` | Stricter. Each keeps its old case unchanged, and adds one. |
| `OperatorTest`, `DataFolderTest` (run) | Stricter: each asserts what it used to take as given. |
| The expected failures of `AbandonedHistoryTest`, `ClosedPortsTest` and `DeployTest` (run) | They check the same, and all four were skipped, so their bugs show. But nothing now fails when one is fixed. |
| `DoubtTest`, `OrderTest` (run), `CallersTest`, `GenerationsTest`, `InheritanceTest`, `ReusedNamesTest` | Only new cases. |
| The sample of format 4 (run) | Less complete: it lacked the new code for a pinned generation. It has that now. |
| `memory_soak` | Stricter. No number of loads has less time than it had. |
| `fast_clock_revives_abandoned_backup`, `histories.py` | As strict. Without `--one`, the same servers start with the same clocks. |
| `restored_catalog_deletes_copies` | Stricter. Its two `fixed` rows now run different ways, with the old verdict. |
| `near_step_starves_behind_far_ones` | The script is unchanged, but its row went from `fixed` to `open`. That is the price of [a later fix](bugs/kept-buffer-stalls-its-reader.md), and a known issue. |

That reviewer then merged repeated set-up in five tests of `sim` and `cluster` and in fifteen fault scripts, with the same steps, waits and verdicts. Each passed, or failed as expected, in one run.
Two scripts were also run against 0.2.0, and still fail there. The next reviewer checked that change.

## From 36974966 to 8f0febb3

A fourth independent model reviewer read these, and ran those that are marked so. Two cases of `OneInstantTest` became parameters, and no other test was removed.

### Less strict

| Test | What was lost | Now |
|---|---|---|
| `AbandonedHistoryTest.twoCopiesThatWentOnFromLongBefore…` (run) | The copies had to agree even while its bug showed. The days and the records are the same. | Not restored, since the old form fails: the copies differ, though each counts as caught up. That is the price of [a fix](bugs/upgrade-discards-two-copies.md), and a known issue. |
| `memory_soak`, the two rows with all loads | They went from `fixed` to `manual`, so `faults/check fixed` leaves them out. The script is unchanged. | Not restored, since [a server died](unreserved-memory.md#how-much-is-live-open) in one run of six. That is a known issue. |
| `SplitBufferTest.itFillsTheFreePlacesAndNoMore` (run) | As an expected failure, it also passed if the buffer was overfilled. | It bounds the puts again. That too few complete is the price of [undoing a fix](bugs/restart-shuts-split-buffer.md). |
| `UndatedLogTest.aLogFromBeforeTheUpgrade…` (run) | The error could come at the start or at the election. | It must come at the start, to which the check has moved. |
| The sample of format 4 (run) | It lacked the new code for a name with several pins. | It has that. |

### As strict

| Test | Verdict |
|---|---|
| `restarted_copy_waits_for_catalog` | Stricter. The rows with `--rest 0` are the old cases, and the others add pauses of 6 s under the same bound. |
| `fast_clock_reorders_writers` | The same clocks, waits and verdict, now in `wrong_clocks.py`. |
| `CommonsTest` (run) | Stricter. The old expected failure is asserted, with its exact boundary, and a new one has what is left. |
| `ReusedNamesTest.aNameThatHasSettledNothing…` (run) | The old one relied on a closed session's name staying, which was a bug. The assertions are the same, and all come before the close that could free the name. |
| `StoredSamplesTest` (run) | Only a new expected failure. The samples of released formats are untouched. |
| The merged set-up of a70b1a4f: `DoubtTest` and `OneInstantTest` (both run), `OrderTest`, `CatalogMachineTest`, `RepairPlanTest` | The same connectors, placements, stalls and assertions. |
| The merged set-up of daa4974e, in fifteen fault scripts | The same steps, sizes, waits and verdicts. Three scripts' writers have another name, and so has the one repeat among them. |
| `restored_servers_run_part_that_left`, `touched_folders_wait_for_catalog` | Their set-up is shared, with the same steps and verdicts. |
| `CensusTest`, `SavesTest`, `StubShard`, `Lockstep`, `TestCluster` | They follow signatures, or gain methods. |
| Five rows of `cases.txt` that went from `open` to `fixed` | Stricter. Their scripts are unchanged. |
| The other changed unit tests | Only new cases. |

The audit, the clients' own tests and the planted bugs are unchanged. All 66 patches apply; they were not run.

## From 3a936839 to 0e0e013b

A model tester that had written none of them read the changed tests and scripts. Of deleted test classes it compared only the cases' names.

| Less strict | Now |
|---|---|
| The scripts' operator could run `recover` after `adopt`. | Folders of one backup get only `adopt`. Four such cases were run, and pass. |
| `old_status_fails` let any release's command be turned away. | That of 0.3.0 must pass, and does. |
| `RestoreTest` accepted any items before a recovered buffer's new one. | They must be the last untaken ones, in order. |
| `closed_put_fires_after_outage --stalled forwarder` was no longer run. | It is an open case again. |
| `held_put_outlives_tombstone` and `old_erasure_dates_tombstones` no longer lose a tombstone, since a port keeps 64 times as many. `GenerationsTest` lost the same cases. | **Not restored.** With 70,000 names one put gave two items. That is an open case and a known issue. |
| `forgotten_site_shard_blocks_deploys` accepts the shard's name in place of the connector's. | Not restored: only a running copy knows its connectors. |
| `touched_folders_wait_for_catalog` starts most of the catalog's servers. | Not restored: a shard whose copies all restart now waits for them. |

The others follow generations, versions and stops, or went with the mechanisms that they drove.

## From b2ba1930 to 37dfdb1d

A model reviewer that had written none of them read the changed tests and oracles. Of deleted test classes it compared only the cases' names.

| Less strict | Now |
|---|---|
| `ArchitectureTest` let all of an engine's host read the time of day, its monotonic clock too. | Only the one method may. Its value reaches only ages and a dead letter's date. |
| `MemoryTest` lost `syncfifo1`, chained holders, one item's 80 copies across shards, and the reader that polls. Its fan shrank from 60 by 3 to 40 by 2. | `EvictionTest` has them all, and they pass. |
| `MemoryTest` let a writer on a full shard stop anywhere from 2 to 13 items. | 2 or 3. |
| `RoundLoadTest` was deleted, though a shard still limits its undecided rounds. | It is back, on the pools. |
| `BackPressureTest` asked only for the status of the repeat from disk. | The items differ, and it must be the first. |
| `noTakeTimesOutBecauseItsItemWasBeyondTheOffer` passed without its fix. | A rival writer makes the readers' fragment decide. It fails without the fix, which is a planted bug. |
| `OutcomesTest` wanted `unknown` 300 ms after a timeout in doubt. | Not restored: a stream now waits for the verdict while the coordinator is heard. Two new cases want an answer within 1 s otherwise. |
| The timed seeds' disk is quick and sound. | Not restored: five seeds in 2,000 really broke the bound on a slow or failing disk. The docs leave a read's time out of the bound. |
| A new leader may wait 1.8 s for its neighbours, not 1.2. Fewer clients fit a shard, and a hoarder gets more of a pool. | Not restored: these are the new rules. |

`WaitBound` rightly skips a put that an expression refused, since it went to nobody. `Vigil` rightly skips a port that saves nothing after a change: the list of saving ports may have more than it needs,
depending on the placement, and `SavingPortsTest` checks that none has too few. `Connection` treats a session whose failure is yet to be told like one that has ended.

## From 25f353e0 to release 0.4.0

A model reviewer read these, and ran none against a planted bug. It had written none of them, but its own fix of job tickets caused the change to `ArchitectureTest`.

| Less strict | Now |
|---|---|
| `backlog_stops_before_full_disk` went from `fixed` to `open`, since a writer stalled in some runs. | Restored, with [a fix](bugs/gap-stays-open-beside-hoard.md). The script is unchanged. |
| `folded_order_and_blame` waits until the leads are back before it takes. | **Not restored.** Its timing changed after it had failed in three runs of four, and it no longer sees the order during a handover. The README names that gap only for failovers. |
| `WaitBound` does not ask whether a buffer's item passed an older request, if the same look found a new dead letter. | The old rule was wrong for the letter itself. The new one also excuses the region's other buffers in that look. Not narrowed. |
| `ArchitectureTest` lets `Table.newSerial` read the time of day. | Not restored: a serial is only compared for equality. Another model made and judged this change. |
| Two folded seeds in five draw deep trees in place of the old shapes. | The old shapes get fewer seeds, and the new ones had none. |

| As strict, or stricter | Why |
|---|---|
| `InboxTest` has three cases for six, and `FairQueueTest` another call. | Frames no longer wait in the inbox. The skipped case is asserted, and `ExpectedRequestsTest` has the rule on real engines. None reaches the limit of 64 MiB on held messages. |
| `WaitBound` only pauses for a stalled read, and `ProgressOracle` knows a join's partners. | Both excuse less. The new timed seeds for keyed buffers use no disk. |
| `StoredFormatsTest` asks only that sample 5's first item is sealed. | Samples 1 to 4 are checked as before, and every part's contents are now compared. |
| `ServerLoopTest` computes where it slept. | Sleeping no longer counts as work on two cores, which it also asserts. |
| `failover_many_clients` takes its limit as an option. | The default is the same, and is now a `fixed` case. |
| `figures_mislead` deploys with `--max-bytes`. | The default limit that it filled is gone. Its assertion is the same. |
| `large_chunks_stop_restore` and `small_follower_of_large_leader` | Both have a harder load. |

## From 0.4.0 to 65dd5c7b

Independent models that wrote none of the changes read them. No test file was deleted, and no case left cases.txt.

| Test | Change | Verdict |
|---|---|---|
| `InheritanceTest` | About seven groups of accepted edits are now refused. | As strict for safety. Not each old assertion was shown to be wrong; the README lists the harmless refusals. |
| `BalancingTest` | `top` must list a move at some time, and the logs are read too. | The old test was wrong, since a new leader empties that list. |
| `ArchitectureTest` | Tokens may read the time of day, and a host has two more methods. | The lists are still exact. |
| `WaitingTest.aLibraryThatIsClosedWithdraws` | A named writer's put fails as closed, where it was refused. | Its check of the withdrawal is unchanged, and found a bug. |
| `SealedOutcomesTest`, merged backlogs (new) | A new workload, and 500 reads in place of 250. | Two reviewers called it looser. Its author's reason: the first form passed without the fix, and this one takes 281 reads with it and 978 without. |
| `CellFailures` | It forbids emptying a total. | It shared a class with the engine, and now has its own code again. |
| `Fates.areCertain` | It no longer rejects some true histories. | Right, but no test has a false history of a buffered join, or a floor on the mixed seeds that are decided. |
| `AgreementTest`, `Reference`, `RandomRewiringTest` | More is checked. | Stricter. |

Four fixes changed what is promised: a letter can stay after an unsafe change, a saved request ends with its token, closing a named writer refuses nothing, and a timeout of 0 at a split buffer takes a round trip.

## From a489420a to 9b95dda1

An independent model that wrote none of the changes read them. No test file was deleted, and no case went from `fixed` to `open`.

| Test | Change | Verdict |
|---|---|---|
| `RandomRewiringTest` | It excused a missing copy at a reader that an earlier change had added. | Looser, and the old one was not wrong. The old rule is back, and such a change is refused again. |
| `verify`, totals | Any total that starts with an item could be emptied. | Looser than needed. It now follows the first item. |
| `ProgressOracle` | It excuses pushes at `max-bytes`. | As strict without limits, but seeds with limits took the place of others. As many run without limits again. |
| `InheritanceTest` | Most refusals share one text. | As strict for safety. It no longer tells the causes apart. |
| `KeyedTest`, leases | Its worker repeats takes that are answered `unknown`. | It changed with [the product](workers.md#a-silent-worker), and its times and assertions are the same. The manual now has that answer. |
| `BlameTest.aRunningTotalIsNotBlamed` | Its total has two items. | Right. The lone item was at fault, and has a case of its own. |
| `verify`, long numbers | Every digit counts. | The old test demanded the bug. It now shares `LongNumbers` with the engine. |
| `StoredFormatsTest`, `HopelessChoicesTest` | An old cell counts as a total; a harder gang. | As strict, and stricter. |
| `SilentWorkerTest` (new) | Its case of saved takes is expected to fail. | It demanded a withdrawal that the promises forbid. It now asserts the harm. |
| `killed_workers_leave_nothing` | It waits out a lease. | The old one relied on a change that cut leases short. As the reviewer asked, it now checks the names before that wait. |

`SimulationTest` failed because no leader of its 5,000 seeds fell at one rare moment of a withdrawal. Running further seeds was tried first, and an independent reader called that looser.
As that reader advised, the test is as it was, and `Nemesis` aims at those moments four times as often. [A later check](#from-c23003cd-to-40fe8380-and-four-earlier-changes) covers that change, and the two cases of `SilentWorkerTest` that are
[expected to fail](bugs/expiry-withdraws-others-takes.md) since part of their fix was undone.

## The gaps before 0.4.0

Another independent model read what 37dfdb1d..25f353e0 and 0e0e013b..b2ba1930 changed in existing tests, but not the new files. No check for lost or doubled data was loosened.

| Test | Change | Today |
|---|---|---|
| The dead way to a server's address | Deleted with its fix (4deae718). | `dead_way_delays_put` is open, and has only Python's puts. |
| `one_address_serves_all --way balancer --fault pause` | Made `open` (7fd94683). | Still open. |
| `describe_shows_undeployed_connector` | It accepts an old answer that is marked `unconfirmed` (80e029a2). | So by a documented rule. It is now a guard. |
| `SavedOrderTest`, `ChangeTest` | Streams' order left them (34a6fb11). | `change_reorders_streams` has it, and is now a guard. |
| `ChangeUnderFaultsTest` | Two forced undeploys run `recover` first (fcaacb83). | Still looser. |
| `RunsTest`, `FoldsTest` | One run in place of over 500 (57edca1c); no item after an election (8d2af728). | Both are restored. |
| `WaitBound`, `ProgressOracle` | They excused stalled reads, and a nearly full join. | The first was narrowed and is right. The second is gone. |

## From c23003cd to 40fe8380, and four earlier changes

Each was checked by a model that did not write it, by reading unless a run is named. No test file was deleted, and no row of `cases.txt` left or went from `fixed` to `open`.

| `RefusalOracle` | Verdict |
|---|---|
| It sees each effect, and a buffer that `max-bytes` has closed (a6e72494). | Weaker, justified: the old one rejected true refusals. 21f49de7 only added four skipped seeds, which are now asserted. |
| It reads both limits from the logs. | Weaker, justified, but wider than needed: one buffer at a limit excuses all, though short ones stay open. With `awaitsShare` off, 2037022 and 2084071 still fail, and so does 2023098 without the wait for a gap (run). |
| A limit counts for three more periods. | Weaker, justified: 2024711 needs it (run), and the interface gives space 60 s to return. It also supposes that such a buffer is full, which none of the eleven mixed seeds in [the last table](rare-seeds.md#mixed-seeds-from-2000000) needs (run). |
| A failing expression before a closed buffer | The rule is right, but **too wide**: it excuses every request of a region with any `lossy`, even one whose step is unrelated. Its seed, 2055891, now passes without it (run). |
| An unrelated firing that is allowed alone | **Weaker, justified only in part.** In 2038526 and 2045698 the put has an allowed step whether or not the high input flows. It may be refused only because the other firing used its partners, and the oracle does not check that this firing took place. |

| Other tests | Verdict |
|---|---|
| `Nemesis`'s weights (8d418176) | Justified. No moment or assertion is gone, and what had failed was coverage. Other moments are drawn less often, and an older seed with faults may no longer replay its case. |
| `SilentWorkerTest`, two expected failures (3e0453dc) | Weaker, justified by [undoing a fix](bugs/expiry-withdraws-others-takes.md). The old cases were not wrong. Both now also pass if the worker never gets a job. Logging the holder is left to try for the failover. |
| `TinyLimitsTest`, growing items (2182e4fd, c23003cd) | The expected failure is justified. Making it a skip is **weaker without justification**: the second placement never runs, and nothing fails once the bug is fixed. |
| `MemoryTest.aStepThatIsTooLarge…` | As strict. Takes are now refused, and a new case has the old connector. `large_step_waits_unexplained` still asks `why` at a take. |
| `ForwardingTest` | As strict. It repeats only a set-up that was too slow, where it used to skip. |
| `SentAwayTest`, `UpkeepTest` | Stricter. The handover is the engine's own, and an expected failure is asserted within the same 50 ms. |
| `test_closing_a_named_writer_cancels_no_overdue_put` | As strict. It follows the new `withdraw`, and a new case checks the effect on a cluster. |
| `truth.test.js` | Justified: it asserts the number under a label that is now true. `top`'s `bufferedItems` has no such label, and still counts groups. |
| The audit's gRPC client | Justified. No check changed, though a client now starts nothing while it has an unknown operation. |
| `verify`, deep groups | Justified: it could not read true histories. It shares the limit of depth with the engine. |
| `SimulationTest`, `RepairTest`, `DeployTest`, `SilentWorkerTest`'s set-up, three fault scripts, `cases.txt` | As strict, or stricter. |
| Three planted bugs (not run) | Two follow the code, and `release-holds-twice` now plants a real bug. |

After that check, the oracle's excuses for a failing expression and for an unrelated firing were taken out. `TinyLimitsTest` runs both placements again, and is still skipped while it fails.

## From 40fe8380 to 01152f42

These were checked by a model that did not write them, by reading alone. No row of `cases.txt` left or went from `fixed` to `open`.

| Test | Verdict |
|---|---|
| `RestoreTest.noNewShardTakesTheId…` (b8660619) | **Weaker, justified only in part.** New ids may now be random. But in a run where they are, it passes without the check for stored ids, and no unit test has that check. `RepairPlanTest` needs a case in which the next id `isStored`. |
| `RestoreTest`, the forgotten shard | Justified: its ids no longer clash, and it still takes the item. A clash remains possible, and has only `NamesakesTest`, with no cluster. |
| `RepairPlanTest` | As strict. Its set-up adds the mark that now picks the id. |
| `ForksTest` (2ef464eb) | Stricter: the old expected failure is asserted, on real logs. A fork with different terms still goes unnoticed, and has no expected failure. |
| `HaltTest`, `MemoryTest`'s sleeping part (9802cb13) | As strict, and stricter. |
| `MemoryTest`'s large steps, `large_step_waits_unexplained` (d6327b2a) | Weaker, justified by [undoing a fix](bugs/large-step-leaves-takes-waiting.md), and as they were before it. **But the bug is open, and its test was deleted** where it should be expected to fail. What remains asserts the wait. |
| `RegionReference` | Stricter. Two excuses are gone. |
| `SimulationTest`, 2038526 and 2045698 | Justified: they passed only by one of those excuses. As skips, they hide any other failure of those seeds, and nothing fails once the bug is fixed. |
| `TinyLimitsTest` | Stricter, since both placements run. It is still a skip, so that half of the last verdict stands. |
| `emptied_seed_founds_again`, `forgotten_shard_gets_namesake` | Stricter. A row of each became `fixed` with the same workload and verdict. The new `--deploy` is `open`. |
| `proxy_reset_passes_priority` (29a93cfe) | **Weaker without justification** for Python and TypeScript: 8 puts, down from 12, fit one of their messages of 1 MiB, and the bug needs several. As strict for Java, which its row now runs. |
| `LoneSeedTest`, `IdleReaderTest`, `PartwayItemsTest`, `guards.txt` | Stricter, by new cases. |
| `CensusTest`, `RoomTest`, `Catalogs`, `Lockstep`, `Machine` | As strict. They follow signatures, or keep their defaults. |

## From 850a96c4 to f3a60af5

A model that wrote none of these read them. One more, a larger `change_of_sleeping_join_kills_servers --tools`, was undone with its fix.

| Change | Verdict |
|---|---|
| `RefusalOracle`, `RegionReference` (2eb5b6a4) | **Weaker, with reason.** A joint step no longer counts if another of its unrelated parts is allowed alone, and all that part's ends were used meanwhile. By rule 4 of semantics.md that part may fire alone, which leaves the request no step, so the old oracle was wrong. Connected steps are judged as before. Slack: "used" means by any step, and for ports it has no upper bound in time. No test shows that the oracle still objects when the ends were not used. |
| `SimulationTest`, 5 seeds; `TinyLimitsTest` | Stricter: assumptions became assertions. Two of the seeds pass through the oracle's change, not through a fix. |
| `Ordeal`: up to 30,000 witnesses, from 1,000 | More lenient, and sound: each witness is a true run of the reference, so a fate that one shows is legal. |
| `Ordeal`: `morePlaces` | The old test has 0. The new one accepts witnesses whose fifos have 3 more places, so it can miss a fate that only capacity forbids. |
| `Ordeal`, `Meeting`, `Career`, `Reenactment`, `Sighting` | Stricter: meetings are claims too. The old test's floor (a quarter carried) stays. |
| `Sketch` | As strict: `aroundQueue` makes the same random draws. |
| The same script: "died before the change" | Kept for the old ways. In the control, such a death now fails the case. |
| `narrow_link`, `proxy_reset_*` | As strict: same pace, and an end is now passed on by `shutdown`. `proxy_reset_passes_priority` has 12 puts for 8, which is stricter. |
| `closed_put_stays_at_old_server`, `close_behind_upload_leaves_put` | As strict. The first sleeps 0.2 s more before the close, and the 3 s and 6 s after it stay. The first is `manual`, so CI does not run it. |
| `edited_flag_skews_join`, deleted | The same as `wider_fork_skews_join --way flag`, which is in cases.txt and guards.txt. |
| Users of `failed_jobs`, `keyed_sums`, `slow_redirect`, `lone_server` | Same workloads, times and verdicts. |
| Users of `Secured` | As strict. Two now get `{}` for a broken connection, where they raised. Their verdicts still need the right values. One socket timeout is 60 s for 90 s, on a call whose server is killed after 4 s. |
| `table_lookup_drops_first_item` | Same verdict. The old way gained an identity transformer, so its connector is not quite the original. |
| New ways of `bad_item_wedges_cell`, `large_step_costs_lossy_items`, `wider_fork_skews_join` and four scripts in operations/ | The old ways are unchanged. |
| cases.txt | No row went from `fixed` to `open` or `manual`. New `open` rows are new variants. Only the two rows above were replaced. |
| `test_endings.py` | Same assertions. The stand-in now says that it withdraws, and a new test covers one that does not. |
| `FormerNamesTest`, `MemoryTest`, `UpkeepTest`, `InnerStepsTest`, `BacklogCopyTest`, `JudgeTest`, `RepairPlanTest`, `DemotionTest`, `AgreementTest`, `StubShard`, `Operator`, `Samples` | Shared set-up or new signatures. All old cases and limits stay. |

## In 0.6.0: health, tokens, founding and set-aside copies

A model that wrote none of these read them.

| Change | Verdict |
|---|---|
| `WhyCausesTest` (b7c3c842) | As strict, with `TenantsTest`. The cluster now names the client, and the server hides it, which that test checks through HTTP. |
| `LoneSeedTest`, founding (e825896b) | Stricter. Two new servers call on the emptied seed, where one did, and a deploy must fail. The deleted expected failure is now impossible. |
| `LoneSeedTest`, the second cluster; `RestoreTargetTest`, `FactsTest` (bbbf325d) | Deleted with the code that stopped a rival cluster. With a seed that names others, none can arise. A server with no `--seeds` still founds afresh, but a run showed that no other can join it. |
| `emptied_seed_founds_again` | As strict for the promise: the verdict is unchanged, and the deploy may be refused. Only `--old`, which CI does not run, founds from one seed. |
| `stranger_stops_restored_catalog` | The same steps and verdict, with three seeds. It can no longer fail for its first cause, whose code is gone. |
| `DeadLeaverTest` (bf9d4640) | They test a limit now: the wait is asserted, and so is its end. |
| `given_up_site_serves_again --alone` (d1d53680) | As strict for the new promise. The check must fail and name the queue for all three copies, also after a restart, until `dismiss`. It does not require that a put was acknowledged. |
| `two_disks_roll_back_unnoticed` (f820891d) | It tests a limit now, exactly. The control and `--witnessed` are stricter, since a stopped shard no longer passes. |
| `RepairPlanTest` (f820891d) | An expected failure became the stated behaviour, and `SetAsideCopiesTest` has the report. |

## Confirmed retries, for 0.6.0

A model that wrote none of these read them, and tried the fixes on real servers.

| Change | Verdict |
|---|---|
| `SilentWorkerTest` (c1202d18) | As strict for the new promise, and wider. It asserts each attempt's number on nine ways, where three old cases were expected to fail. The old cases about which takes are ended have no counterpart, since none is. |
| `SentAwayTest.aWorkerThatIsAwayGetsNoJobAfterHalfALease`, deleted | Its replacement checks the promise that the timer served: the job keeps its tries. That a worker which is away gets no jobs is no longer promised. |
| `silent_http_worker_uses_up_tries` (15a1ce88) | As strict in its verdict, and `--plain` adds the other half. Its transformer strips the ticket, so each way passes by the rule for an item without one. Only `SilentWorkerTest` has the ports' reports. |
| `silent_worker_uses_up_tries` | **Weaker in time, with reason.** It waits 26 s from the freeze, where it waited about 22 s, since a frozen worker's takes now last until the keepalive. No job may fail, as before. |
| `workers_through_relays` | As strict for the new promise. It trusts the ticket's bit to tell a lapsed retry, and takes any ticket of the highest attempt as the last. So it would miss a stale ticket of that attempt being honoured. |
| `KeyedTest`, leases; the console's count of a join | Stricter; as strict. |
| The simulator drains keyed buffers with plain takes only | Needed, since a confirming take may get a job for ever. At first its loop had no bound, and 2 of 600 keyed seeds never ended. |
| `verify` is undecided where the order of one attempt's tickets is not known | Weaker only for histories with confirming takes. The floors on decided histories stay. |

## The logged heirs of 0.6.0

A model that wrote none of these changes read them. No promise had changed.

| Test | Verdict |
|---|---|
| `ConversionTest`, a half-installed change that cannot be finished | As strict: the same words, in a `Stranded` row for an exception. |
| `StraysTest`, `RestoreTest`, `BacklogCopyTest`, `AdminAnswersTest` | As strict: the same rows, built from typed states. |
| `OverridesTest`, now `FlagsTest` | Its five tests are unchanged, and it has more. |
| `ConversionTest`, an item of a change that 0.2.0 left half installed (f7306428) | An expected failure became the opposite assertion. The old one wanted the item in `a->b` to get no place, which would have lost it. |
| `kept_items_skip_named_buffer` | Stricter than the tester's script: a refusal no longer passes. |

It also made 49 random changes to rows of fifos on three real servers, with subscribers coming and going, and random placement, `--keep` and `--drop`. In 13 it killed the catalog's leader.
The last reader got every item that was not dropped, once and in order, and no refusal changed an item.

## No blame by guess, for 0.6.0

A model that wrote none of these read them, and tried the fixes on real servers.

| Change | Verdict |
|---|---|
| `BlameTest` and `SetAsideTest` (691434ff) | As strict for the new promise. Compared by their names and the random test, each pool whose bad item had to go now has it reported and set aside by order. The tests of the guesses went with their code. |
| `AgreementTest` | **Weaker in one way, with reason:** the automaton may be idle where each allowed step has a `lossy` drop an item that would fail further on. The excuse holds even if that step drops it for another reason too. Stricter for letters, which must fail beside nine partners. |
| `MemoryTest`, a step that is too large | An expected failure became the new promise: the takes wait, the buffer is named, and an order frees it. |
| `LargeItemsTest`, `CoherenceTest` | Stricter: two expected failures now pass, and the index has ten forms. |
| `HistoryCheckerTest` | Stricter: four guessed letters are no longer allowed, and an order excuses only the item that it names. |
| `bad_item_costs_good_neighbour`, `bad_run_wedges_buffer` | Stricter: they check the exact sums and letters, and that none went unasked. `bad_records_fill_jobs` goes through the same function. The other cases of bad items were not read. |

On three servers, 13 expressions over two stored items made a letter only of an item that fails beside any partner. The others were reported as blocked.
One `dead add`, sent twice at once after a failover and again after a change, cost one of two equal items. A `lossy` kept its item through a failing step, and `expect` refused four kinds of bad put.

## Many connectors, for 0.6.0

A model that wrote none of these read them, and tried the work on real servers.

| Change (b5962c04) | Verdict |
|---|---|
| `WideInstallTest`, an idle part's sample | As strict: an idle part now gives no report at all. It also checks that a removal is told. |
| The simulator's `Leadership.compareSample` | As strict. It adds the samples up, so a change or a removal that was never told still fails. It no longer compares the parts' order, which nothing relies on. |
| The balancer's `World` | The same assertions, on the shortened lists that servers now send. |
| `PartCountsTest` | It lost only the case of a parameter that can no longer be null. |

With 2,151 connectors, `status --all` listed each once beside a server of 0.5.0, after `upgrade --finish`, after 1,200 undeploys, after all servers were killed and one's first delta was damaged,
and after `adopt` of copied folders. The items of four connectors were still there. Pages past the end and odd patterns gave empty answers at once.

## Typed facts and the end of level 1, for 0.6.0

A model that wrote none of these read them. On real servers, forgotten names, a demotion, the balancer's switch and a spent `ifVersion` then held among 2,100 connectors: from 0.5.0
through mixed releases, back to 0.5.0, through `upgrade --finish`, a restart of all and a wiped disk.

| Change | Verdict |
|---|---|
| `TrueRefusalsTest`'s case during an upgrade, `RestorePlanTest`'s backup at level 1, and `UpkeepTest`'s level 1, deleted (6d977993, 384df061) | Nothing is lost: each tested only what is written at level 1. `aClusterAtTheFirstLevelIsStoppedWholeAndGetsTheSecond` shows that no server runs at that level. |
| `RollingUpgradeTest`, the formats of a backup and of each level | Stricter: both levels' formats are exact, where one was only "greater than 5". |
| `PruningTest` (0ff902bb) | As strict for the rows that pruning deletes. The bound now covers the table of connectors' versions alone, so it is looser by the two other rows. |

## Patience, proven limits and three tests that had fallen behind

No second model had read these when they were made.

| Test | Change |
|---|---|
| `TwoPartnersTest`, `NearStepsTest`, `two_partner_put_starves --period 6` | Partners that come seconds apart are served with a patience that spans them, within the same times, and no longer by default. The default must now hold a rival for at most 1 s. |
| `RenumberingTest`, `ErasedWorkersTest`, `ForksTest`, `ConversionTest` | One expected failure in each became a test of the proven limit. |
| `CatalogWriterTest` | It waits for the turn in which the rows are shared, with which it raced. |
| `SimulationTest` | Its connectors have no jobs, so `KeyedTest` demands that a retry goes uncounted. |

## A limit that only one leader heard of

A model that did not write this read it, and found it **as strict for the promise**. It excuses a refusal only if the figures that a leader was handed add up to the limit,
which the oracle already excused when it saw them itself, and for the same 120 ms. The engine's own view plays no part. `noPutIsRefusedBeforeTheConnectorIsAtItsLimit` is unchanged.

| Test | Change |
|---|---|
| The simulator's `Limiter` | It notes `max-bytes` as reached whenever a leader is handed figures that add up to it. It used to look only before each exchange. In `mixed` seed 10382 one leader got a neighbour's old 2 bytes with another's new 3, which left no byte for each of four parts, and the next figure lowered the sum again. `RefusalOracle` took that leader's refusal for a false one. |

## `stay`, receipts, and two more

A model that wrote none of these read them. It ran the three that it tightened.

| Change | Verdict |
|---|---|
| `late_resume_ends_live_take` (5d64c683) | **Was weaker:** any failure of the take passed, a timeout too. It must now hear that its client has resumed, and the next generation must get that very item. `--named` is stricter than the old control. |
| `keyed_figures_disagree --way drain` (529b6150) | **Was weaker.** A copy may truly lag during a move, but what remained nearly restated the code. Now each look must also show three copies, and `onlyMoving` must hide no other need. |
| `LatestTokenTest` (17a9387c) | **Was weaker** by a wait of 250 ms after the revocation, which it does not need and no longer has. The cases in which a stream was awaited went with that timer. |
| `CatalogWriterTest` | As strict. The empty edit's turn follows the one that shares the rows, and the assertion is unchanged. |
| `closed_put_fires_after_outage`, `proxy_reset_loses_item` | As strict for the new promise. Each way demands one outcome, with `stay` and without. `--way dead` allows no wait, where it allowed 2 s. |
| `death_during_failover` | Stricter in its verdict, which is the exact set of six fates. It awaits a withdrawal for up to 20 s, where the old control slept for 1 s. |
| `DurableWaitingTest`, `SentAwayTest`: the second to return, and the seconds for a gap | Deleted with their timers. `StayTest` has resets through failovers, restarts, moves and changes, and `ReceiptsTest` has gaps and a new `lossy`. |
| `UnheardTakeTest`, `TrueRefusalsTest`, `test_waiting.py`, `WaitingTest` | As strict for the new promise. The first was expected to fail, and now asserts that the take has no receipt and that its repeat counts. |
| `SavedRequestOracle`; the audit's waits | Stricter. A close excuses no request that stays, a receipt must match the log, and a stuck take excuses no wait. |
| The audit's `counts` | Weaker as the promise is: a request behind a gap forbids no loss. One with a receipt now counts whatever its server did. |
| Tests of libraries before 0.4.0 and of running servers of 0.4.0; `old_status_fails`, `stale_token_ends_saved_take`, `closed_put_stays_at_old_server` | Deleted with that support. `PortStreamTest` checks that such a library is told which release it needs. |
| `SimulationTest.aTimeoutsVerdictComesInTime`, deleted (acd2d457) | Its seed now passes, but **the known issue remains, with no test that is expected to fail.** |

## Retries that count only on evidence

A model that did not write these read them, and found them **as strict**. The old case with a `lossy` failed a job that no confirming worker had seen, which the promise forbids.
The new one demands exactly the attempts 1 and 2 and no failure, after more leases than the job has tries. `whereNoTakeEverConfirmed…` keeps the old demand on the same ways.

| Test | Change |
|---|---|
| `SilentWorkerTest.butOneThatAChannelDropsCounts` | The way with a `lossy` now demands the opposite, in `oneThatALossyDropsIsGivenAgainForFree`: no worker saw that job. The other ways stay, with two more, and have 3.1 s for 4 s. |
| The simulator's drain of keyed buffers | Stricter: it fails if nothing leaves them for a minute. |

## Shard ids from 76 million

A model that did not write 8d64e55d read its tests.

| Test | Verdict |
|---|---|
| `RepairPlanTest` | Stricter. Of 2,000 starts over 1,990 must differ, where 86 of 100 did. The test that ids count from 1 after a start pinned the bug. |
| `SetAsideCopiesTest.twoHistoriesFromBeforeTheFirstShardsShareNone` | Stricter for the promise: the two histories may share no id, where the old test only had the loss reported. |
| `theOlderOfTwoShardsWithOneIdIsReported`, which that replaced | **Its check is lost.** Ids can still meet, by chance or from 0.5.0, and the manual says that `status` then names the displaced shard's connectors. `NamesakesTest` checks only which shard is kept, and the other tests of reports displace none. |

## Deferred shares

| Test | Change |
|---|---|
| The simulator's `Leadership` | It compares no leader with a follower while that leader defers a share, since its state is then ahead of all that it has logged. Later comparisons cover what it logs in their place. |
| `PledgesTest`'s stalled log | Its reader defers nothing, so the bound of 4 MiB stands as it was. `DeferredSharesTest` has the bound with deferral, which is 16 MiB more. |

## Idle Python sessions

`test_idle_sessions_cost_nothing_and_still_say_done` measured the second idle second of 1,000 sessions. They now give up their streams then, which takes 62 to 74 ms of processor time once; later seconds take 1 to 18.
It now measures the sixth second, against the same 50 ms.

## The cluster simulator's operator

| Test | Change |
|---|---|
| `Healing` | After a bad disk, a shard may [wait for a removed server](bugs/dead-leaver-blocks-shard.md), which is a known issue. In that case alone the operator now runs `recover`, as `status` says. All ledgers still hold, so nothing may be lost. |
| `Healing` | It starts the servers that `adopt` or `remove` asks for, and makes no other call while the catalog has no leader. Its patience is the same. |
| `UnfitDiskTest.aMovedCopyThatCannotBeDeletedIsTriedAgainAndIsNoBug` | A copy is now renamed and then removed, so the test fails each of the two in turn, and waits until both folders are gone. All copies pass through the one name, so it wants at least three calls, where it wanted exactly three. |
| `FamilyAudit`, after a restore or a loss | A new division is rightly refused while a partition that would go keeps takes of readers that are gone. On that refusal alone, the operator does as it says, and the deploy must then work. |
| `Audit.deployIfStopped` | It no longer believes a `status` that says that it is unconfirmed. |
| `SteadyClient` | A seek names the generation that it replaces, as the libraries do. Without that, a late try ends the session, which is a [proven limit](../docs/limits.md#proven-limits). |

## Calls and subscribers in partitions

| Test | Why it changed | Now |
|---|---|---|
| `call_gets_another_reply --session`, `old_reply_answers_renumbered_call --control` | A stamp has no `session` any more. | With the `seq` alone, each call that is answered must get its own reply. Before, it could also get none. |
| `test_a_first_take_at_a_log_is_heard_at_every_partition` | Its stand-in opened one partition only after the other had given an item, which is now forbidden. | No take may be sent before both have subscribed, and a later reader must not wait. |

## Meshes

| Test | Why it changed | Now |
|---|---|---|
| `SimulationTest.promisesHoldUnderFaultsAndEveryRarePathRuns` | Its connectors are seldom meshes, so the new counter `bids` stays 0. | `MeshTest` demands that it is positive. |
| `WaitBound` | Its bound was one for a whole region. | In a mesh, each request has its own. A tree's is as before. |
| `RingTest.aStepAlongTwoWiresWaitsForNoOther`, `SpoiltAbsenceTest.norIfTheyAreCancelled` | They were expected to fail. | They must pass. New ones are expected to fail for a ring that keeps its tree, and for connections that close. |

## Histories

| Test | Why it changed | Now |
|---|---|---|
| `TenantsTest.noAdminCallShowsAServiceWhatIsAnothers` | It wanted every method refused to a token for a port. `history` shows such a token its own operations. | The connector has a history with another client's puts, and the token must get an empty page. All other methods are refused as before. |
| `FoldsTest.aTraceShowsAPutsItemBeforeItsTransformer` | A traced use now also has its client and seq. | The same ends and items, and the seqs. |
| The engine simulator's `Client.opened` | It wanted each opening to have every `done` that was known to be saved. A stream that goes on is opened without a commit, so a deposed leader tells it an older one, which no library uses. Two of 2,500 seeds met that. | The bound is waived only for such a stream at a leader that had been replaced when it connected. |

## Pools and bags

| Test | Why it changed | Now |
|---|---|---|
| `RandomConnectorsTest.everyKindOfChannelIsDrawn` | Bags and pools have a generator of their own, so that the seeds that other tests name keep their connectors. | Each kind of channel must be drawn by one of the two generators. |

## Copies that return late

| Test | Why it changed | Now |
|---|---|---|
| `BacklogCopyTest.aShardThatWaitsForAChunkOfASilentServerSaysSoAndCanBeRecovered` | It kept a copy from becoming hollow by killing the follower that it would have asked. It now needs to ask nobody. | The cluster is at level 2, where no copy becomes hollow. The assertions are the same. |
| The Raft simulator's `CHUNKS_REPLACE_THE_LOG`, and its planted `hollow-out-a-log` | A die said whether the others had a draft's chunks, through a callback that is gone. | The referee counts the acknowledgements that it overhears, and a copy gets only the chunks that a running copy has. |

## The container release

`examples/release` has new ports, since firms now ask by calls.

| Test | Now |
|---|---|
| `release_under_kills` | It has the same kills, containers and lease. It also cancels at each stage, and checks the fit, each firm's replies and the history. |
| `repeated_approval_releases_next_visit` | A job no longer shows its approval. So the second visit must give no job before its own approval, and one after it. |
| `healthy_workflows_raise_alerts` | Only its items have the new shape. |

## Cancelling

| Test | Why it changed | Now |
|---|---|---|
| `InheritanceTest.aBagOrAPoolCrossesByItsNameAlone` | It wanted `--keep` offered where no buffer could take the items. | That refusal must offer only `--drop`. |
| `RoutingClient` | It repeated a resume with the same generation for ever, after new partitions had ended that one. HTTP, which it stands for, draws one for each call. | Each try has its own generation. It must still get an answer, with the right `seq`. |

## The cluster simulator's audits

| Test | Change | Why it is as strict |
|---|---|---|
| `FamilyAudit.finishDeploy` | It looks for uneven partitions only in the connector that it has just deployed. | That was the only one with partitions. `Archive` now has them too, and a storm may leave those uneven. |
| `Rebuild` | It fails only the writes of fetched chunks. | It is meant to hold up a fetch. In seed 106377 at 19de7069 it also failed a chunk of the copy's own, which restarted that copy beside a dead one. That wait is a known issue, with scripts of its own. |
| `verify`'s named letters | They are compared without the times of stamps. | It [objected falsely](bugs/verify-objects-to-a-stamp-set-aside.md). A stamp's client, `seq` and value must still match. |
| `OrderBook` | Its last cancels must complete. | Stricter. One that timed out showed only as an order that had not left. |

## A review of the changes since 0.5.0

This review is by a model that wrote none of the changes. It covers the sections from "Deferred shares" on, and the removed lines of the other tests since 94e081a6.
The verdicts come from reading, unless a run is named. `faults/cases.txt` and `faults/guards.txt` lost no line. Of `verify`, only the checker and its rules for tickets and fates were read.

The listed changes are **as strict** or stricter, but for these:

| Test | What it no longer catches |
|---|---|
| `Leadership` with deferred shares | A leader that differs from its log only while it defers |
| The idle Python sessions | Any cost in the first five idle seconds. The 62 to 74 ms that failed it now have no limit. |
| `Healing`'s `recover` | A shard that needs an operator after one bad disk, if it waits for a removed server. That is a bug of the product, and a known issue. `DeadLeaverTest` pins the wait. |
| `UnfitDiskTest` | Needless further calls |
| `Client.opened` | An old `done` from a deposed leader. The product changed here (2502104a1), and only for streams, so HTTP's `peek` still waits for a commit. |
| `WaitBound` in a mesh | It allows 2(k + 2) round trips, and k counts rivals' neighbours too. So it does not demand six or sixteen where only one or two fragments can decide for a step's ends. |
| `BacklogCopyTest` | That wait at level 3. A new test has the hollow copy there, but does not ask that `status` and `why` show a wait. |
| `release_under_kills` | Nothing of the old. A cancel of a running job is demanded only with long leases and no faults. |
| `test_a_first_take_at_a_log_is_heard_at_every_partition` | That a new subscriber gets items while a partition is down. It now demands that such a reader waits, so that it misses none. |

These were not listed:

| Change | Verdict |
|---|---|
| Raft's `Rollbacks` starts the one good copy first, if all others of four or five were replaced (4b0a5014d) | **Weaker.** Without that, `sim/seeds raft` 8476 and 11003, of 12,000, fail `NO_SILENT_LOSS`. The others elect a leader while the good copy is down, and it is set aside on its return, where promise 7 has the shard stop. [Operations](../docs/operations.md#rollbacks-that-go-unnoticed) said so. That has since been undone, and [the bug fixed](bugs/good-copy-returns-late.md). |
| `GenerationsTest` no longer searched the snapshot for an unused name | **Was weaker.** It does again at level 2, and passes. At level 3, where names retire to disk, it asks only that the port lists no client. The rest is stricter, since it runs at both levels. |
| `RaftSimulationTest`'s seed 16852, deleted | As strict. The new mix draws another run from it, and the script `gate-old-log-names-a-leaver.txt` has the case. |
| Raft's `Scrutineer` | As strict for groups that never had more than three members. In others a restarted voter may vote again unless it has confirmed, and only confirmed votes elect. `ONE_LEADER_A_TERM` is unchanged. |
| The engine simulator's `Connection.failed` | As strict for what existed. It excuses only a seek that gave up within 300 ms of a disk read, or that asked for an offset which is gone. |
| `Leadership.compareSample` | As strict. It reads a whole sweep, and compares the same. |
| `ProgressOracle` at `--max-bytes` | As strict. A put may wait there only if the connector has a history, as promised. |
| `Archive`'s `<`, now `<=` | Stricter. The check also applies if the trim and the backup share an instant. |
| `RoutingClient`, after cluster seed 306 | As strict for HTTP. No simulated router now repeats a resume with one generation. |
| `Rebuild` stops its late copy, where it paused it | The pause held up the simulated client, which the scenario awaited. A copy that wakes is now only in `rebuild_large_backlog --late`. |
| `Healing` ignores problems that name partitions | They are the three of `PartitionStatus`, which ask for a deploy. After a `recover` with no answer it is stricter, since only the repeat's list excuses a plain connector's loss. |
| `Leftovers` | Stricter. It looked for chunks in a folder that has none. |
| `sim/seeds retries` | Its search has a fiftieth of the usual work, and leaves most histories undecided. |
| `FormerNamesTest`, `BlankClientsTest` | They pin level 2's behaviour. The first was expected to fail, and now asserts a proven limit. |

## A good copy that returns late

| Test | Change |
|---|---|
| `RaftSimulationTest.aGoodCopyThatReturnsLateStopsItsRolledBackGroup` | Deleted. It was expected to fail. The ordinary seeds now have that order, and the test demands that they draw it. |
| Raft's `Rollbacks` | The good copy may be late or cut off. Only if another has passed its gate meanwhile may the group serve from the older state, and then every copy must end without the lead, and one must show the stop. |

## Set-ups that relied on chance or speed

`covered_sector_damaged` once found no snapshot inside a log file in 999 items. A copy draws its snapshots' spacing once, between 101 and 135 such items, and a file holds 17. At 102 or 119, about one run in 17,
every snapshot falls at a file's edge. With the draw forced to 119, the old script failed in just that way, and the new one passes. The product had not changed.
A model then read all guards, and the Java tests that use a clock, for the like. No verdict's condition changed.

| Test | What it relied on | Now |
|---|---|---|
| `covered_sector_damaged` | That draw, and files' times | After a snapshot at an edge, a quiet copy's compaction shifts the phase by half a file. Indexes show that the snapshot covers the damage. |
| Every fault script, and the console's tests | That no neighbour took their ports while their servers were stopped. `up --port 0` reserves only while it runs. | They hold their ports to the end. |
| `failover_erases_waiting_take` | That a commit takes under 0.12 s | It waits for the receipt, which must come while the earlier step is still under way. Otherwise it begins again, and fails after five misses, as it would each time with the old bug. |
| `change_reorders_streams` | That the library is back within the change's 1 s | It begins again if the younger put won only after that second. An earlier win still fails at once, and so do five late ones. |
| `failover_cuts_repeat_short`, `sigterm_leaves_stream_unwarned`, `refused_move_has_moved`, `late_undeploy_drops_items`, `expired_token_hides_puts` | Hitting a window | A miss, which was no verdict, now begins again. |
| `shared_edit_parts_partners` | A deploy in under 9 s | The join waits 20 s, and a miss begins again. |
| `lossy_drops_past_waiting_take`, `low_passes_high_on_shared_port` | Being saved within 1 s and 0.12 s | They wait for the receipt, from which the promise holds. The first only does so for its control. |
| `replaced_session_lives_on`, `other_cluster_erases_note`, `unnamed_take_repeats_lines` | Sleeps for a command to start, to write or to say `done` | They also wait for those facts. |
| `bad_result_fails_other_jobs`, `silent_worker_uses_up_tries`, `stopped_writer_skips_records`, `reopened_writer_reuses_seq` | That all items had come by a fixed time or pause | They go on until all have, for 20 to 60 s. A delay of that length no longer fails them; a lost or failed item does. |
| `shut_transformer_condemns_items`, `late_resume_ends_session` | Timeouts of 1.5 s and 1 s on requests that must succeed | 10 s and 30 s. The request that is given up keeps its 1 s. |
| `BalancingTest` | That new servers start and get work within one load of 54 s. On busy cores they joined after 32 s, and the load ended first. | The load is repeated until they have their share. Each run must be clean. |
| `max_bytes_holds_writers` | That `status` names the limit 3 s after a restart, when a lead may be on its way back. With `--split` it once did not, and `why` did a moment later. | It waits up to 20 s for both. |
| `tiny_items_crash_smaller_heap --kept` | That no collection of 0.7 s moves the lead while it fills the heaps | Its readers follow a redirect. |
| Three conformance tests of workers, which count attempts | That no lease of 2 s runs out, which on busy cores some did | Their leases are 30 s. A report that is lost or charged to another job still shows as a further attempt. |
| `snapshot_drops_second_copy` | That the shard serves within 30 s of the restart. Since copies can be hollow, some 700 MB cross the far link first. | It has 120 s more. The [stop that it found](bugs/snapshot-drops-second-copy.md#again-with-hollow-copies) was for good, and would still fail it. |
| `slow_link_keeps_lead --fault thin` | That its load fills 1 MB/s. The p99 stayed at 19 ms with that link, and nobody was called slow. | 0.5 MB/s, with the same limits. Its one run, on busy cores, took 7.8 s where 5 are allowed. |
| `one_address_serves_all --way balancer --fault pause` | Nothing. Its longest wait was 3.5 s and 5.0 s, and 5.2 s on 0.5.0, where 3 are allowed. The cause is not known. | **Weaker:** the script is unchanged, but the case is now open, and a known issue. |
| `erased_worker_repeats_report` | Counting the word "leased" in `inspect`, whose summary now has it too | It counts the jobs' states. |
| `failover_shuts_sessions_out` in Python and TypeScript | Idle readers, which now give their streams up and so are never turned away | Each reader takes, as Java's did. |

`BalancerTest.aMachineWhosePartsAreAllSmallIsRelievedToo` stays. It has no clock, and its limit of 1.5 parts the cases: over six seeds the excess is 1.30 to 1.39, and 1.70 to 1.74 without the planner's rule for small parts.

## Files that are written over

| Test | Before | Now |
|---|---|---|
| `LogTest.itKeepsAsManyFilesAsItFilledSinceTheLastSnapshot` | The second release cut the log to 17 files. | [The rule has changed](reusing-files.md). Under a new name it demands the same 17 files after repeated trims, and that neither a release nor the first trim deletes any. |
| `StorageFaultsTest` | All snapshots had about one length. | Their lengths vary, so that old bytes would show. |
| `recorded_takes_fill_disk --way limit` | It demanded that takes stop at twice `--max-bytes`, by an unclear sentence of the manual. | The interface promises that takes go on at that limit, so it demands that they pass it. The checks of the disk and the neighbour are unchanged. |

## Ballots, meshes and pools

The review above found one wait that promise 5 forbids, which has [been fixed](bugs/ballots-hold-dropped-puts.md).

| Test | Change |
|---|---|
| `BallotsTest` | Three cases cast a ballot after a pause in their stream. They now renew the port's pledge first, and assert what they did. The case that was expected to fail must pass, for the stream's own client and after 20 ms in place of 60. |
| `FilesTest.aPoolWhoseItemComesStraightBackGetsAWarning` | Its way has a transformer. One that leaves the item unchanged is refused now, which `RackTest` checks, and the random connectors have none. |
| `RackTest`'s sleeping puts | It also runs across cuts, where it gets 1,500 ms for its 100 steps. |
| `Scenario.placeAtRandom` | It also drops a rule if placement refuses to part two bags. That was an error of the set-up, in 1 of 700 `racks` seeds. |
| `MeshTrips` | Stricter. Where one or two fragments can decide for a request's ends, it allows six or sixteen round trips, of their routes alone. |
| `BadResultsTest` | The case that was expected to fail must pass. |
| `faults/harness/blocked.py` | It reads the new wording of `why`. |

## A review of the last changes before 0.6.0

This review is by a model that wrote none of these changes. It covers "The cluster simulator's audits", the sections from "A good copy that returns late" on, and the diffs of all tests since a94ddbcd.
The verdicts come from reading, unless a run is named. `faults/guards.txt` lost no line, and no case went from `fixed` to another state.

The listed changes are **as strict** or stricter, but for these:

| Test | What it no longer catches |
|---|---|
| `change_reorders_streams` | A younger put that wins more than 0.9 s after the change, in up to four of five tries |
| `low_passes_high_on_shared_port` | A receipt that comes late, since the take waits for it. In a run on a busy machine each came 80 ms before the take was due, so the window is the same. |
| The guards that wait until all items have come | A delay of up to a minute. They guard against losses. |
| Raft's `Rollbacks` | That four rolled-back copies of five serve until the fifth returns. That is a [proven limit](../docs/limits.md#proven-limits), and the stop afterwards is demanded. |
| `earlier_libraries_conform` | It excuses one test of 0.5.0's suite. A frozen worker with that library can now cost a job all its tries, as the changelog says. |
| `max_bytes_holds_writers` | That `status` or `why` omits the limit for up to 20 s after a restart |
| `snapshot_drops_second_copy` | A wait of up to 150 s after the restart, where it allowed 30. It still demands every item. |
| The three tests of workers with leases of 30 s | A report that comes 2 to 30 s late. The tests of leases keep their 2 s, and so still rely on the machine's speed. |
| `Rebuild` | A failed write of a copy's own chunk beside a dead server. That wait is a known issue. |
| `recorded_takes_fill_disk --way limit`, `TinyLimitsTest` | That `--max-bytes` bounds a history which only takes fill. Takes are promised to go on. |

The rest of `verify`'s changes since 44745ba7 have now been read too: its models, its search and the reference. They are as strict for the channels that existed. For the new ones they leave these gaps:

| In | Gap | Since 0.7.0 |
|---|---|---|
| `KeyHomes` | Where a connector has a `cancel` or a `remove`, a bare string or number at any port counts as its own key. It is not judged at all without `--key`, or beside a pool whose id is not the key. | Each port is judged by its own rule. Only one whose writer names the partition is not. |
| `Context.olderItem` | A rack's order is judged only against steps with the same wires and no loss. The reference has the whole rule. | A bag's is judged against any way that was surely open. A pool's is not, since a history does not show what asked it. |
| `KeyedPorts` | Racks and cancellable buffers get only the search, and not the quick checks. | Bags and cancellable buffers get both. Pools do not. |
| `Failures` | Any item on its way to a pool's `add` may be a dead letter, whether or not its id is held. | Only if it is held. A cell's item is still excused. |

## The cluster simulator's guard against hangs

Its 500 seeds took 776 s of the 900 that any test may take, since they yield their cores to all other tests. That module now allows 45 minutes. The seeds judge only simulated time, so nothing that they check has changed.
