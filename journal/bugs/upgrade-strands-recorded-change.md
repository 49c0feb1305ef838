# A change that was recorded before an upgrade never ended

**Since then:** [The conversion of old data](../converting-old-data.md) finishes such a change, or [stops and asks](../../docs/limits.md#data-of-earlier-releases).

An independent model tester of the operator's tools found it in 0.2.0. A change that 0.1.0 had recorded, and not finished, stayed `changing`
after the upgrade, and its items could not be taken (`faults/upgrades/upgrade_strands_recorded_change.py`).

## Cause

Each attempt to install a replacement works out again where the items go. The later release's stricter rules refused what the earlier had
approved, at a stage that cannot be taken back. The refusals that 0.3.0 adds would have done the same to 0.2.0's changes.

## Fix

A recorded layout shows which release wrote it (`Approval`). One of 0.1.0 hands buffers and cells over by name, as that release did. One of
0.2.0 hands them to their successors, without the newer objections.

## Cost

Such a change treats its items as the release that approved it would have, with that release's mistakes.

## Tests

`InheritanceTest.aChangeThatAnEarlierReleaseRecordedIsFinishedByItsRules`.

## What is left

Successors for a change of 0.2.0 are found by today's matching, which is better at rings. If 0.2.0 had installed only some parts of a ring
that spans shards, and had decided to restart it, the remaining parts may keep their tokens. The ring then has one too many.
That was a known issue, which `TokensTest.aRingThatAnEarlierReleaseHasHalfRestartedEndsWithOneToken` shows. A fix needs 0.2.0's matching beside today's, or to ask
the installed parts what they were given. Release 0.4.0 does the second: see `../converting-old-data.md`.
