# What rare seeds found in the negotiation

**Problem.** The tests' few hundred seeds passed. `sim/seeds calm 1 1000000` stopped at 20 failures in 283,939, and `timed 100000 15000` had 7. With those mended, the million had 8 more.
Each was read from a dump of every fragment's ends after each pass. All were faults of the engine, and no oracle was changed for them.

## An enabled step never fired

| Calm seed | Cause | Rule now |
|---|---|---|
| 18550, 234099 | A lower step's ends are out of the search, so a low put above saw its high input as empty. It asked for one end, got it, chose the other as its reason and returned the first, for ever. The lower fragment never had both. | An attempt *needs* such ends, so the lower step is decided above. |
| 265760 | The root left a step to a fragment that passes a priority by a reason only when it sees a sure rival. | Only steps with no rival are left below. |
| 200614 | It left a step at a cell below, for a candidate there that changed nothing. | A step with only cells is the finder's own. |
| 9869 | A mirror was out of the tree when its fallen round was acknowledged. It came back broken, for 3 s. | The acknowledgement finds the round's own mirror. |
| 485959 | Each request of an impossible step waited in vain in its turn, with no gap between. | One wait in vain pauses them all. |
| 371534 | Reasons were worked out once in 64 calls, and a ring that turned reset the count. | They stay due until they have been tried. |
| 522639 | A full lossy buffer is blocked while it is emptied, and blocked ends were not watched. A spout below took each place. | It is watched for room. |
| 598872, 689453, 788922 | A far lossy sink's mirror has no lanes, so as a reason it never matched a home with a take. | Both sum it up as "wanted". |
| 954627 | A busy buffer's items each claimed a take as their partner, and then left by another step. | A claim lapses when any of its ends has gone unserved for its round trips. |

Deciding every lower step that overlaps any attempt would also have cured the first. But attempts of lower steps would then keep each other going,
and near steps would stay far under load.

## Two wrong answers

In seed 355117 a low put passed a high input that rules fed from a constant, through a cycle. The automaton let "no item can arrive" run round any cycle.
The reference lets it run through no rules, since they can give before they get. The automaton now agrees.
The first fix counted such a writer's reason as a blocked reader, and so let more low puts pass. Every test passed, and only a second run of the million showed it, in 8 of 450,000 seeds.

In seed 995019 a lost put and an unrelated take shared a step. A spout's firing was allowed alone, and was not run since no take was known. `Stalemate` then joined it
with the loss, and a take came. It now joins firings only if none is allowed alone.

## A take that was logged wrongly

In seed 98947 a run of steps went past the end of a buffer's chunk, and logged takes of items that the chunk lacks. A repeat could not have been answered.
Runs ended with the chunk only in regions with no join. They now do in all.

## The bound was broken

| Timed seed | Cause | Rule now |
|---|---|---|
| 100280, 110156 | A bad put's refusal named a closing take as its partner. That take's verdict left first, so each round fell short. | Verdicts follow the turn's shares. |
| 102298 | A closing low put waited for the high backlog's next item, which was always on its way. | It waits for one, and the backlog then counts as a rival. |
| 109837 | The search read a busy port before it found that the high input could never flow. Each put there spoilt the round. | `Judge` drops a reason that has spoilt a round, if it can. |
| 113258 | Each refused put sent the router's oldest output to the back. | It costs no output a turn. |
| 109041 | A round waited 250 ms for three places of a buffer, though two were free. | It waits for two or three round trips. |
| 1848 | A share that waited for a whole buffer was aborted, and the buffer was kept for it for 1 s. | An abort releases it. After a refusal it is kept for two round trips, as timed by the decision. |
| 11134 | A spout drew each item away from a router's older reader. Only sources gave way, and they looked only at the router's first output. That led to a drain, and never had its turn. | Spouts and rules give way too. Such an output counts with the age of the readers behind it in the order. |
| 6044 | The oracle took an item that became a dead letter for one that a younger request had got. | It skips that, as it does a refused put. |
| 20823 | A put before a branching `lossy` had no verdict after 12 round trips, since a far reader's takes spoilt each of its rounds. | **Not mended.** It gets one after four such tries. Steps kept their bound, and no promise limits a verdict. Since 0.6.0 this seed runs otherwise, and does not show it. |

A longer wait for places voids fewer rounds when a reader pauses. Four round trips took 79 ms in `LoansTest` at round trips of 10 ms, which left no slack.
Committing the steps that fit and keeping the rest open would void none, but a decision would no longer be final.

## The slow disk

Timed seeds had lost their disk of up to 100 ms that fails one call in ten. With it back and the above mended, 1 of 600 seeds broke the bound:
a take waited over 45 ms for the read of its own item. No engine can hide that, since a reader can outrun any read-ahead. So the oracle now excuses only the steps of an item
whose read has begun, and has outlasted a round trip with a commit. A late start of a read, and every other step, are held to the bound.
A verdict in that region may wait for such a read too (seeds 101460 and 101646), since refusing the take would be a wrong answer.

That still reset a request's clock, excused the engine's own pause of 100 ms after a failed read, and excused every verdict in the region. Now the clock only stands still, only while the disk owes an answer,
and only for a request whose step needs that item. A failed read is tried again at once, and then after pauses that double.

## Patience, waited out in turn

Calm seed 644221 was the last failure in the million. Two readers of one router each lacked the same writer, which never came back. Each waited for it in vain in its turn, and both waits kept one enabled step back.
With n readers that took n times the patience. Timed seeds could not see it, since they turn patience off.

| Rule now | Without it |
|---|---|
| After a wait in vain, no request waits for the same partner until that has been back. | Each reader would stop the stream once more. |
| A request that such a wait has kept back passes all later ones. | Waits for different partners would still add up. |

`sim/seeds patient` holds steps to the bound and one wait.

## Keyed buffers

The oracle took no item for a partner at a full join, and no nearly full join or jobs for a reason. It now knows both. But it wants a step stuck for 2 s, and groups expire sooner, so keyed connectors got timed seeds too.
Ten of the first 375 failed. 8,000 seeds with faults, where the tests run 60, found the last four rows.

| Seed | Cause | Rule now |
|---|---|---|
| Patient 220 | A join's output was no reason while any round had room at an input. Far writers whose groups never filled starved a low priority. | The two take turns. A round that meets such a reason falls short, and then goes first. |
| Patient 244 | A freed place went to the input whose region ran first. | The input that was served longest ago tries first. |
| Patient 2384 | Steps that need one place always had one under way, so a step that needs two never fitted. | The last places are given out only when no round is under way. |
| Patient 272, 1408; keyed 1573 | A bad put held the join's input as its partner. That stopped the join, and voided the rounds at its other inputs. With two inputs in one region it voided its own predecessor, for ever. | A refusal holds no input of a join. |
| Keyed 5473, 6336 | **A wrong answer.** A result had been acknowledged by another shard within its lease. The jobs' shard had it in doubt, ended the lease, and ran the job again. | A lease ends only when the results that were prepared by then are resolved. |
| Keyed 3856, 4218 | A lease ended inside a step that both took a job and answered it. No one instant then explains the order of the jobs. | It waits for such a round. |
| Keyed 5632, 7909 | One failed read failed a whole batch of rows, so large batches seldom got through. | A batch halves after a failure. |

Two of the ten were no fault of the engine: a steady load outran a disk with a chunk for each item. So timed keyed seeds keep all in memory.

## What was run after these

| Seeds | Result |
|---|---|
| `calm 1 1000000`, with only patience and the reads mended | None fails. |
| `calm` again, on later code: the first 270,000 | 264905: two regions' rounds waited for each other's buffers for over 2 s. One coordinator did not know that it relied on a buffer, since a far `lossy` finds that full by itself. It now counts on that, so wait-die applies. |
| `engine`, 35,000; `straight`, 3,000; `folded`, 5,000; `patient`, 4,000 | None fails. |
| `timed`, 23,000 | 6044, 11134 and 20823, as above |
| `keyed`, 20,000 | 17993. By reading, the jobs of two keys left in another order than the checker's model has, though each key's were in order. It has been mended since. |
| `raft`, 20,000 | 16852, which is a known issue |
| All planted bugs | 117 of 118 are caught. `release-holds-twice` was not: it removed a check that had become needless. A patch that really releases twice passed 1,500 seeds too, since a count of holds went below zero unseen. The engine now checks that, and `SlowVotesTest` catches the patch. |

## Mixed seeds with tiny limits

Seeds 1,001,000 to 1,017,899 all passed, and the checker decided 99.6% of their histories. One core runs about 1,000 a minute.
Later, with refusals checked too, three of 1,300,000 to 1,302,499 and 1,400,000 to 1,401,799 failed. None of them has limits.

| Seed | What the simulator reported | Cause |
|---|---|---|
| 1300509 | A put was refused for its timeout, though it had a step. | The oracle. After the timeout a buffer had an item for the high input, which ruled the put out. One record had both its push and its pop, so the oracle never saw it. |
| 1301749, 1302329 | A saved request left the log, though nothing had withdrawn it. | [The end of a job's lease](bugs/lease-of-job-ends-saved-takes.md) |

## Mixed seeds from 2,000,000

Of a planned 123,000, only 31,000 ran: 2,000,000 to 2,030,999, on three versions of the code. 20 failed, and the ranges were not run again after the fixes.

| Seeds | Cause | Now |
|---|---|---|
| 2000348 and seven more | Not read | They pass with the two causes above mended. |
| 2001371 and seven more | In the five that were read, the oracle took a buffer that `max-bytes` had closed for a full one. | They pass. |

Later ranges found more. `SimulationTest` runs a seed or more of each row.

| Seeds | Cause | Whose fault |
|---|---|---|
| 2023098, 2103561 | A put before a `lossy` was refused while its partner's requests had a gap. | [The engine's](bugs/refused-before-word-comes.md) |
| 2037022, 2084071 | A put was refused since its part had used up its share of `max-bytes`. | The same |
| Polled 5353 | A low put was refused for a high one whose expression failed. | The same |
| Polled 6724 | A put that a folded filter drops was refused with the next. | The same |
| Polled 2926, 8891, 9736 | A put was refused at a join's last places while another input had a round. | The same |
| Polled 19496, 22936, 23181 | The root ruled a low put out by a lower fragment's offer of a high item, which that fragment had just given to a take. | [The engine's](bugs/departed-rival-refuses-low-put.md) |
| 2023137, 2025627, 2034042, 2048247 | A full disk had closed a buffer of the step. | The oracle's. It now reads both limits from the logs after each commit. |
| 2024711 | `max-bytes` had been reached, and the leader had yet to hear that it no longer was. | The oracle's. A limit now counts for three more periods of the hosts' exchange. |
| 2055891 | A `lossy` could pass its item only into a failing expression before a closed buffer. The reference would lose it, but no failure may drop an item silently. | The oracle's |
| 2038526, 2045698 | A `lossy` lay before a low input, and the high one flowed. The item may be lost only at the instant of that unrelated firing. That is allowed alone, and so fires alone: its requests do not stay free. | The oracle's. A first excuse was [judged too weak](changed-tests.md). It now holds only if the logs show a step at each end of that firing. |

Firing the last kind together would turn such a refusal into a loss. The [rules](../docs/internals/semantics.md#steps) forbid that, as they did in 0.4.0, and `AgreementTest` fails an automaton that does it. So the two oracles had contradicted each other.

Mixed seeds 3,100,000 to 3,119,999 all passed on c8abb455.
