# `collect` failed for a writer that had put before a division

- **Found by** a model that tested 0.6.0, with `faults/operations/collect_fails_after_division.py`.
- **How it showed.** It exited with 3 and `REPARTITIONED`, so the name's outcomes could not be released.
- **Cause.** It asked for the writer's numbers as a replay does, which is refused for such a name.
- **Fix.** It asks as a writer that only appends. It also goes on past a partition that is down, and names that.
- **Cost.** None.
- **Test.** The script, which is a guard.
