# A connector that had lost a part could not be undeployed

An independent model tester of the operator's tools found it in 0.2.0. After `recover`, `status` said to undeploy a queue, and `undeploy
--force` was refused every time (`faults/operations/undeploy_refused_after_recover.py`).

## Cause

Force waited, as a change does, until nothing was on its way between the parts. Items on their way to a lost part never arrive.

## Fix

A shard says when it lacks the part that it is told to freeze. A forced undeploy then gives the other parts their 10 s to finish, and
discards what is left. A plain one is refused, and says to use `--force`.

## Cost

The count of dropped items left out those that were on their way, until [a later fix](forced-undeploy-miscounts.md).

## Tests

`ChangeUnderFaultsTest.forceDropsWhatIsOnItsWayToAPartThatIsLost`.

## What is left, and what was set aside

With no part lost, a step in doubt still held up a forced undeploy. That was [fixed later](force-refused-in-doubt.md).
