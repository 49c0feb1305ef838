# The tests that changed after 0.2.0

A wrong test may be replaced only by one as strict. An independent model reviewer, who had written none of these changes, checked those from cbfca99 to 443b7dd.
The verdicts come from reading, unless a run is named. Changes of signatures and types alone are left out.

## Less strict, and now restored

| Test | Was the old one wrong? | What was lost | Now |
|---|---|---|---|
| `LogTest`, a flipped bit before the last batch | No. | It ran only without the outline, which a real folder has. | It runs both ways, and passes. |
| `GroupTest`, a follower that loses sight of its leader | Yes: a cut link is now bypassed. | No test cut one real link and then checked the term. | `norDoesOneWhoseLinkFromTheLeaderIsCut` does, and passes. |
| `InheritanceTest`, gathering items | No, the check moved to `Room`. | The exact boundary of what fits. | `RoomTest.whatJustFitsIsLetIn` has it, and passes. |
| `faults/doubt_blocks_other_clients.py` | Yes: relaying hid its bug. | The new one asked the cut-off server for the leader, and so had no verdict on either release. | It asks the port's own server. It fails on 0.2.0 and passes now. |
| The audit's load for the balancer (04d8025) | No. | Doubling it hid [a bug](balancer-overrates-local-servers.md). | 12,000 again. |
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
| The probes | One of 319 expectations fails: [takes that begin together](takes-at-once-pass-older-writer.md). |
| `presences`, with `kill-all` and `pause` | Exit 1: four steps passed a request that [lay unread](connections-lie-unread.md) for up to 4.9 s. The clients went on through `unknown`. |
| The same after that fix, beside a build | Exit 4. No promise was broken. Requests lay unread for up to 1.4 s at the cold start, and a pause cost 2.33 s. |
| `moves`, with `balance` | Exit 0. |
| `absences`, with `terminate-in-cut` | Exit 0, with a wait of 1.61 s. |
| `feeds`, with `empty-disk-in-cut` and `kill-in-cut` | Exit 4: 2.23 s after the empty disk's return, where 0.2.0's audit had 4.6 to 6.9 s. The kill cost 1.65 s. Two requests lay unread for 1.2 s. |
| `wide`, with `kill` and `redeploy` | Exit 4. No promise of safety was broken. One put waited 6.31 s as the restarted server took its shard back, and others 3.3 and 2.8 s. Six requests lay unread for over 1 s. Six servers had overloaded the cores, and no other cause was found. |
