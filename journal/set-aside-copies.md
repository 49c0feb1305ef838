# A copy that was set aside is reported until it is dismissed

## The problem

`recover` gave up a site. Its servers started again while all others were paused, and acknowledged 449 puts. When the others came back, the site set its copies aside, and `status --check` said Healthy.
Only a warning in three logs told of the loss.

A copy comes to lie unused in four ways: `recover` gave it up, it made way for a new copy on the same server, the restart gate found it to be of another history, or the catalog forgot its shard. All four were silent.

## Why the site serves

Its servers cannot tell being given up from being cut off: their disks are the same, and they hear nothing. When they are only cut off, progress demands that they serve. [The two runs](losses-that-remain.md#recover-without-two-intact-copies) were tried.
So the loss cannot be prevented, and must be told.

## The rule

Each server looks through its folder for copies that it does not run, reads how far each one's log goes, and asks the shard's copies whether they hold all of that. If not, it tells the catalog.
`status` lists what the catalog has been told and no operator has dismissed.

| Question | Choice | Rejected |
|---|---|---|
| What finds them | The folders' names and contents, once a second | A note at each of the four places that set a copy aside. A crash can come before the note, and earlier releases wrote none. |
| Which are reported | Those whose logs the shard does not cover, by [marks](marks.md) | All. A server that crashes between saving its view and deleting a moved copy sets that aside, and a plain crash must need no operator. |
| How much of a log counts | All of it, if a `recover` or a rollback may have come between. Otherwise what it knows to be committed. | Always the known commit, which is saved only once a term, so the site's puts would not count. Always all, since a leader that was killed has a tail that never committed. |
| Whom it asks | The copies that the catalog names | The shard's leader, since another given-up server may claim to lead, and holds the same records |
| Where the report is kept | In the catalog | In each server's answer to `status`. The operator's first act is to stop those servers, and the report would go with them. |
| What identifies it | The server, and the last entry and mark of the log | The folder's name, which changes, and is used again |

A server that was removed is turned away before it has a confirmed view. It fetches one, and reports before it exits.

## What it costs

The reports need level 3, so a cluster makes them only after `upgrade --finish`. Nothing is lost by the wait, since the folders stay.
A copy's connectors are named from the server's views of the catalog, not from its log, so the list can name one that lost nothing.
A leader that `recover` gave up can be reported for a tail that never committed. Nobody can tell that from one that did.

## What `recover` knows

It said "may have lost items" of every shard, also after a power cut that left two intact copies of three. The same question to the copies settles that.
Every commit is on a majority, so on one of any other majority. If the survivors are a majority of the latest log's members, none is marked as emptied, damaged or put back, and the latest log covers what any of them knows to be committed, it holds every commit.

One condition is left, and `recover` states it: a disk that was rolled back block by block looks intact. That is also why the shard waited. So a lossless recovery is still recorded as a recovery, and the given-up copy is kept and compared if it returns.
Not recording it was considered. That copy would then be deleted as one that has moved, though it may be the only proof that the condition was false.

## Tests

`SetAsideCopiesTest`, `ClosedCopyTest`, `LogReportTest` and `RecoveryVerdictTest`; `given_up_site_serves_again --alone` and `site_failures --way power_cut`.
