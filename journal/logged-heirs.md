# Where held items go is decided once

## The problem

Up to 0.5.0 the catalog logged only that a change was being installed. Each leader then judged it again, by its own release's rules, and a part that had its stock ignored a second order.
So two releases could each fill some of the parts, which [lost or doubled items](bugs/upgrade-in-change-loses-items.md). The judge also ran a third time to show the difference, and a fourth to close ports.

A model tester found that, and two wrong answers of `--keep` and `--drop` ([one](bugs/drop-empties-other-buffer.md), [two](bugs/kept-items-skip-named-buffer.md)). All three came with `Taps`, which judges fifos as one row when a subscriber between them comes or goes.

## The rules

1. The judge runs while the connector stands still, and its verdict, `Heirs`, is logged with the state that fills the new parts. It lists what each old buffer and cell holds, and the shares of those that each new one gets.
2. Filling follows that record. It first counts the old parts again, and begins afresh if they are not as it says.
3. The new parts are then counted, and compared with it: the items of every buffer, and the fingerprint of every cell that inherits. A mismatch calls the change off.
4. A change with no record loses its new parts, and goes back to the state that decides. That covers earlier releases, their folders and backups, and any failover at level 2. Only 0.1.0 and 0.2.0 let new parts fire at once, so theirs are [finished by their own rules](converting-old-data.md).
5. A name in a flag means one buffer. At level 2, flags that 0.5.0 would read otherwise are refused, before the change is logged.

Ports are not in the record. They go by name and direction, which needs no judge, and their clients keep coming until the switch.

The check counts, and does not compare items. It would miss two plans that fill a buffer with equally many different items. Rule 4 is what keeps two plans apart, and the check guards against mistakes in it.

## Options

| Option | Verdict |
|---|---|
| Keep each release's judge, as `Succession.asInRelease02` does | No. The row does not say which release began a change, and each edit of the rules would add another copy. |
| Always fill afresh after a failover, and log nothing | It is safe, and is what level 2 does. But nothing could be checked, and a long fill would begin again at each failover. |
| Log the shards' orders themselves | No. They name the halves of a split buffer, between which items may still cross. The record names whole buffers, and `Consignments` finds the halves. |
| Stop at a mismatch, and wait for an operator | No. The old parts are whole, so they can run on. `status` reports it, since after a restore nobody waits for the answer. |
| Delete `Taps` | No, see below. |

**`Taps` stays.** Deleting it was the first plan. But 0.5.0 has it, so level 2 would still need its analysis, to refuse every edit in which it plays a part.
The edits that would be refused again could not be settled by `--keep` either, which can neither merge two buffers nor split one.
And it was not the whole cause: placement also cuts a row into several buffers, and 0.5.0 took one name for all of those too. With exact names, changes without flags get the same heirs from both releases.

## Removing parts without a state of its own

No stage that 0.5.0 reads removes new parts and lets the old ones go on. So the removal is ordered while the row still says "fill", and a later leader may do just that.
With the row's own stamp, a deposed leader's late removal could erase a part that its successor had filled and counted. Release 0.5.0 had that window when it called a change off.

So the leader logs the same row twice, and gives the removal the stamp of the first. That is above the stamp of every earlier fill, and below that of every later one, by any release.

## Evidence

`ShownHeirsTest` makes random changes with random flags, and compares what the new parts are sent with the lines of the difference. It fails on 0.5.0's code, and has passed 30,000 changes. CI runs 2,000.

The same 30,000 were given to the classes of a built 0.5.0, to see whether rule 5 refuses enough:

| This release | Changes | 0.5.0 does the same |
|---|---|---|
| Accepts, at level 2 too | 14,413 | All |
| Accepts only from level 3 | 1,405 | 973 |
| Refuses | 14,182 | 13,936 |

The other 246 have flags that 0.5.0 reads otherwise, so at level 2 they too are refused before they are logged.

The first scripts staggered 30 deploys, and caught about two in the window. Now one new part inherits 24 MB of ballast over a slow link, which holds a change half installed for seconds, and the script reads the catalog's log to confirm it.
On 0.5.0, the folders of 0.4.0 then lost one queue's items at the first try. Its backup lost one queue's and doubled the other's.
