# Step ids came again

**Found by** an independent model tester, from what the journal admitted.

**How it showed.** After `adopt`, and after a second `restore` of one backup, 20 of 20 steps had the ids of acknowledged earlier ones.

**Cause.** Ids count on from the saved state. `adopt` and `recover` skipped none, and `restore` always as many.

**Fix.** Each of the three [skips a random share](../lost-histories.md#step-ids) of the unused ids.

**Tests.** `LostHistoryTest` and `faults/operations/step_ids_repeat.py`.
