# A type and a class for each operation

## The problem

A model's design review of 0.5.0 found that a connector's row had outgrown its type. `Deployment` had 17 stages and 10 fields, most of which meant something in only a few stages.
Its `other` was the next layout in one stage, and the last in the rest. One class of 652 lines, `Rollout`, did every operation.
It also kept three facts in memory, which a failover forgot: that a change was stranded, that only a long copy was left, and why an operation was being called off.

## The choice

A row has a `State`. Each operation is a sealed interface, with a record for each of its steps that has only that step's fields. One class does each operation, and `Rollout` only loops and logs.
The three facts are in the records. What a change is for is a sealed `Intent`, in place of five fields of which a purge, a retry and a deploy each used some.

| Question | Options | Choice |
|---|---|---|
| The stored form | A new one from level 3, with a tag for each record; or 0.5.0's, with one more field | The second. Old backups need its reader for good, so the first would add a codec and remove none. `StoredDeployment` alone knows it. |
| Facts at level 2 | Fields in the rollout, as before; or the typed row in memory, and less of it in the log | The second. `RolloutRow` remembers what it last wrote, so no operation has two paths. A failover forgets as it did. |
| A stranded change | A flag on two states; or a state that wraps the one at which it stopped | The second. It is still tried again, since an operator may put back a later backup. |
| Conversion | A state of its own | No. It is due whenever a layout has an old format, in several states, and 0.1.0 logged none for it. |

## What the types showed

- `RETIRING` was two things: the start of a deploy, and the switch of a change. They told each other apart by whether the other layout had any fragments.
- `CONCLUDING` and `DISCARDING` had been one since 0.5.0.
- A stranded change was reported only to a caller who waited for it. Now `status` says so.

The memory that `Room` has promised is still not logged. A new leader estimates it from the rows.
