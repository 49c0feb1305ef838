# A space in `--history-key` hid steps

**Found** by a model that tested 0.6.0. With `'id, value.id'`, a search found the put and not the take.

**Cause.** The space became part of the second field's name.

**Fix.** Spaces around a path are ignored. Blocks that 0.6.0 indexed by the spaced key are read whole, so their steps are found too.

**Test.** `HistoryPagesTest`, and `faults/operations/spaced_history_key_finds_nothing.py`.

**Cost.** None.
