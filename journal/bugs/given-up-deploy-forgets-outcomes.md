# Giving up a stuck deploy forgot outcomes

An independent model tester of changes and moves found it in 0.2.0. One part of a deploy served while another could not be installed.
`undeploy --force` erased its outcomes, and a repeated put fired again (`faults/exactly_once/given_up_deploy_forgets_outcomes.py`).

## Cause

Parts began to fire as each was installed, while the deploy could still be given up by removing them.

## Fix

A first deploy installs its parts frozen. They are thawed in the next stage, which cannot be given up. The script's own deploy is now
[refused at once](change-waits-for-dead-server.md).

## Cost

Each deploy takes one more record of the catalog, and one more commit at its shards.

## Tests

`ChangeUnderFaultsTest.noPartFiresUntilAllAreInstalled`.

## What is left, and what was set aside

Like any undeploy, giving up needs a leader at every shard. One that [could not form](bad-disk-at-join.md) is formed for it.
