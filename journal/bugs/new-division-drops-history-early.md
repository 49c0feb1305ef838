# A new division dropped the history at its old time

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/new_division_drops_history_early.py`.
- **How it showed.** One deploy gave another count and a longer `--history`. The steps of the partitions that stayed went at the old time.
- **Cause.** An heir keeps the steps of a part that has ended no longer than that part does, and only former partitions were told the new time.
- **Fix.** The ended part gets the new time before it hands its steps on.
- **Cost.** One more commit in such a deploy.
- **Test.** `DivisionTest`.
