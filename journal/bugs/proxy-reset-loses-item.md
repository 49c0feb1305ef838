# A proxy's reset lost a live reader's item

- **Found by** reading, and admitted in 0.4.0's limits. An independent model checker proposed to await the client.
- **How it showed.** A proxy ended a waiting reader's connection. A `lossy` dropped the next item, though the reader was back after 0.3 s.
- **Cause.** The server sees the same when the client dies, and that must withdraw its requests.
- **Fix.** The client says which it means, with [`stay`](../stay-and-receipts.md). The libraries' named clients do.
- **Replaced.** 0.5.0 withdrew the requests, and let no step rely on their absence for a second. That did not help HTTP or a slower library, and a dead one held steps for that second.
- **Tests.** `proxy_reset_loses_item`, `StayTest` and the libraries' `test_waiting.py`.

An independent model tester of that wait found that [the wait ended too early](proxy-reset-passes-priority.md). Another found that [upkeep ended it](upkeep-ends-redial-wait.md).
