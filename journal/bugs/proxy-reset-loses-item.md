# A proxy's reset lost a live reader's item

- **Found by** reading, and admitted in 0.4.0's limits. An independent model checker proposed to await the client.
- **How it showed.** A proxy ended a waiting reader's connection. A `lossy` dropped the next item, though the reader was back after 0.3 s.
- **Cause.** The server sees the same when the client dies, and that must withdraw its requests.
- **Fix.** They are still withdrawn, so nothing fires for the dead. But no step relies on the absence of a library's requests until it is back, for up to a second.
- **Failed attempt.** With the wait alone, a timed put was refused after the reader was killed, though a put at a `lossy` always has a step. Its verdict now waits too.
- **Not chosen.** With a whole lease, each killed reader of a tap would stop its writers for 10 s.
- **Cost.** A library that dies with requests waiting holds such steps for 1 s. Meanwhile a put with a short timeout can hear `unknown`.
- **Left.** A library that needs longer. And HTTP, where closing the connection is the ordinary way to withdraw (`--way http`, expected to fail).
- **Tests.** `proxy_reset_loses_item` and `DurableWaitingTest.aStreamWhoseConnectionWasClosedHasASecondToReturn`.

An independent model tester of this fix found that [the wait ended too early](proxy-reset-passes-priority.md). Another found that [upkeep ended it](upkeep-ends-redial-wait.md).
