# Cancelling

Nothing could take a request back once a `join` or `jobs` held it. A keyed buffer does its work after the step, from plain queues, so the difficulty is order:
a cancel must take exactly what came before it, while items lie on disk and rounds are undecided. [The rules](../docs/internals/cancelling.md) are in the manual.

| Question | Chosen | Weighed |
|---|---|---|
| The order of a cancel and an item | One mark for each cancel, with the other inlets' ends | Logging each arrival, as a `join` does, costs an effect for each job. Closing the inputs while a cancel waits leaves rounds that have reserved room, and those land behind it. |
| Finding a key's jobs | Sort the inlet as it fills, which costs a row for each key | Scanning at each cancel reads the whole backlog. A list of cancelled keys, applied as the scan passes, would give `cancelled` only when workers got that far. |
| Places | Free at the cancel | Counting pieces against `k` needs their sizes at each take, and empty lists would be unbounded all the same. |
| Refusing an `extend` | The planner replaces the step | As a failing expression, a stored `extend` would become a dead letter. At the port, the check would need the jobs' table on another shard. |
| One key's long list | The buffer waits for it | Later arrivals of that key would need a second queue. A million jobs hold the buffer for as long as they take to read. |

## What the simulator found

- A step that leased a job and answered it was half before a cancel and half after it, since results had a mark and leases did not. So a job that had failed was cancelled.
  Results that are under way now all come first, and a cancel waits for a step that also brings a job.
- Two faults were the model's: its "no change" removed entry -1, which had become the first piece, and its hash left out the key of an empty piece.

## A cancel behind a full group

A full group is not cancelled, and moves to the next buffer in a later step. In `examples/release`, one `cancel` wired to all three stages missed 245 of 3,000 requests whose approval raced it.
The example now passes the `join`'s `cancelled` on as the next stage's `cancel`, at a lower priority than the full groups. That missed none of 3,000.

## What remains

`bench` does not check a cancellable buffer while it runs, and `verify` does so only from a history. The reference lets a cancelled job's `extend` complete or be refused; the cluster simulator checks which.
