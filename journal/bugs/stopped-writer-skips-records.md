# A stopped writer skips records (open)

- **Found by** an independent model tester: `faults/clients/stopped_writer_skips_records.py`. After Ctrl-C, the next run skipped 200 of 300 records.
- **Cause.** `close` cancels the waiting puts, and each refusal uses up a `seq`.
- **Not yet tried.** A named writer's `close` could leave its untimed puts as a crash does.
