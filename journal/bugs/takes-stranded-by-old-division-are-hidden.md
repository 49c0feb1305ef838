# Takes from before a division by 0.6.0 were hidden, and then replaced

- **Found by** a model that tested the fixes to 0.6.0, with `faults/upgrades/takes_stranded_by_old_division_are_hidden.py`.
- **How it showed.** `inspect` and `collect` denied them. Removing the partitions then dropped them. No release dropped them.
- **Cause.** A former connector's take ports were assumed to have been handed on to partition 0, but 0.6.0 handed nothing on.
- **Fix.** Only those that are [marked](twin-keeps-takes-that-were-done.md) count as handed on. A deploy that would replace any other that keeps an item is refused.
- **Cost.** Such takes must be collected before the partitions are removed, even those of a plain HTTP client.
- **Test.** The script, which needs a build of 0.6.0.
