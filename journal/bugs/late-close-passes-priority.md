# Low puts passed high ones if the writer was back before its old connection closed

**Found by** an independent model tester of [the fix for a proxy's reset](proxy-reset-loses-item.md). The proxy closed the server's side 0.6 s after the client's, and twelve low puts passed nine high ones on a slow link.

**Cause.** A client gets a whole lease for its repeats once it has redialled. That was looked for only when a stream opened, and by then it did not count as away.

**Fix.** It is also looked for when the old stream closes.

**Test.** `SentAwayTest.aStreamIsBackOnlyWithTheLastOfItsRepeats` and `proxy_reset_passes_priority --way late`.
