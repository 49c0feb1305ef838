# A library of 0.2.0 got an error at a port that had changed direction

- **Found by** the model developer of [the fix for such ports](turned-port-hides-outcome.md), by reading.
- **How it showed.** A proxy lost the answer to a Java client of 0.2.0, and the port was turned round before the client came back. It got `WRONG_DIRECTION` for an operation that had fired.
- **Cause.** A stream's `open` did not say its direction, and those libraries send nothing more until `opened` has told them theirs.
- **Fix, for readers.** Only a reader sets `accepts_feeds`, so that counts as its direction. A name with nothing kept there still gets `WRONG_DIRECTION`.
- **Failed attempt, for writers.** Any other stream with `reconnects` was taken for a writer. The old writer got its outcome, but `take --seq` at the turned port then failed under every name.
  A reader that keeps its outcomes sends the same `open` as a writer that comes back. Asking the shard that keeps the old port's outcomes would spare other names, at the price of
  a call that only old programs need. For the writer's own name no answer suits both.
- **Fix, for the rest.** At a port that has changed direction, an opening that may be such a reconnect gets an error that names the release needed, and says that its outcomes are unknown.
  That also turns away 0.3.0's sessions that do not resume, at those ports only. Elsewhere a 0.2.0 reconnect gives itself away if its first request is a repeat, and is refused then.
  An idle one has the bytes of a new session, and can do only what that could.
- **Tests.** `ClosedPortsTest.aReaderThatSaysOnlyThatItAcceptsFeedsGetsItsItemAtATurnedPort`, and `aLibraryThatSaysNoDirectionIsToldWhichReleaseItNeeds`; `PortStreamTest`.

**Area:** upgrades
