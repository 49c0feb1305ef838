# One step opened more groups than a `join` had places

- **Found by** an independent model checker: `faults/faithful/one_step_overfills_join.py`. With one place left, a step brought two items of new keys. No release had this.
- **Cause.** Each input was asked alone whether it had room, in the engine and in the reference alike.
- **Fix.** An input now says how many groups the step may open. When that is fewer than the join has inputs, the search counts the keys of the step's items that are no partners.
- **Rejected.** Asking for as many free places as the step has items would stop `join<key, time, 1>` for good, if one put feeds both its inputs.
