# A change or a new division freed the key of a cancelled attempt

- **Found by** a model that tested the fixes to 0.6.0, with `faults/faithful/change_frees_key_of_cancelled_attempt.py`.
- **How it showed.** A `jobs` whose only job was cancelled counted as empty. After a change that gave it no heir, or a new division, the key's next job overlapped the cancelled handler.
- **Cause.** A cancelled attempt that holds its key was no [stake](../lasting-state.md).
- **Fix.** It is one. `faults/faithful/division_overlaps_cancelled_job.py` shows the division.
- **Cost.** Until the attempt is reported or its lease ends, such a change needs `--drop`, and `undeploy` needs `--force`.
- **Test.** The script, which is a guard.
