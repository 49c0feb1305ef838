# `inspect` and `collect` denied the items that a new division had stranded

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/division_hides_stranded_items.py`.
- **How it showed.** A reader without a name had taken 49 items ahead. After a new division, `inspect` listed no client, and `collect` said that there was nothing to collect.
- **Cause.** Only resumed names refused a division. Both commands looked only at ports that run.
- **Fix.** The names that libraries and commands make up refuse it too. Both commands look at closed ports and former partitions, and `collect` says `done` there.
- **Cost.** A new admin call, `collect`. Saying `done` at a closed port needs level 4, where an orphan's record may replace an earlier one.
- **Test.** `LastingStateTest`, at `TAKEN_AHEAD`; `faults/operations/collect_finds_closed_ports.py`.
