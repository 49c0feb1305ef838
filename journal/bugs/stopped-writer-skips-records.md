# A stopped writer skips records

- **Found by** an independent model tester of the clients. After Ctrl-C, the next run skipped 200 of 300 records.
- **Cause.** `close` cancelled the waiting puts, and each refusal used up a `seq`.
- **Fix.** A named writer cancels nothing when it closes. It saves `done`, gives its puts a second, and leaves them as a crash would.
- **At first** that held only for puts with no timeout, and not for a writer that keeps its outcomes. Those skipped records just the same.
- **Then** a saved put outlived its closed writer, since a library's reset withdraws nothing. `WaitingTest.aLibraryThatIsClosedWithdraws` showed it. The writer now says `leave` first, after which the reset does.
- **Cost.** The puts fail as `CLOSED` and may still happen, where they were refused. `cancel` before `close` gives the old outcome.
- **Tests.** `stopped_writer_skips_records`, and `test_closing_a_named_writer_uses_up_no_seq`.
