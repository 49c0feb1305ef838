# More partitions reordered a key's items

- **Found by** a model that tested 0.6.0, with `faults/faithful/more_partitions_reorder_key.py`.
- **How it showed.** A reader had taken a queue's items ahead, so it looked empty and got more partitions. The reader then got a key's versions as 11, 1, 2 and so on.
- **Cause.** Unacknowledged takes refused a new division only at ports that would go.
- **Fix.** They refuse it at every port, also after an undeploy.
- **Cost.** Another count or key waits until such readers have said `done`, or `collect` has their items.
- **Test.** `LastingStateTest`, at `TAKEN_AHEAD`.
