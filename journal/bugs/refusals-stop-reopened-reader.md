# Refusals stop a reopened reader

- **Found by** an independent model tester of the clients. After a clean stop with 10 items unacknowledged, each run got those 10 and no more.
- **Cause.** Closing had the takes ahead refused. A window counted every number from its first unreleased one, and so those refusals too.
- **Fix.** It counts only unreleased operations. Their span is bounded by the cluster's 65,536 past `done`.
- **Tests.** `refusals_stop_reopened_reader`, and `test_refusals_behind_an_unacknowledged_item_fill_no_window`.
