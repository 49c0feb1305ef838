# A writer stalled beside another connector's waiting puts

**How it showed.** In `backlog_stops_before_full_disk`, on a machine with a load of over 100, the small queue stopped at 370, 357 and 358 items of 10 KB. `why` said that the next seq had
not arrived. In the two runs that waited, the rest were refused at their timeout of a minute. That was three of about ten fills. Some thirty more, with prints added to the client and the stream, went through.

**Cause.** While the pool of requests is short, `Backpressure` skips a stream's puts, unless `WaitingPuts` says that the stream lacks its client's next put. `WaitingPuts` kept a request's whole range of seqs
until the last was answered. If the start of a request completed and a later put of it was rejected, the completed seqs still counted as unanswered. So the stream seemed to have its next put, and skipped
the repeat. Only another completion could have corrected that. The fault came with the queue of requests in order (05c9c93d).

**Fix.** A partly answered request keeps only its unanswered seqs. Test: `WaitingPutsTest.aStreamIsReadWhenItsNextPutIsRejectedAfterTheStartOfItsRequestHasCompleted`.

**Evidence.** It was found by reading. A build without the fix then stalled at seq 373, and printed that seqs 357 to 372 were unanswered, though they had completed. That also fits the third stall: the engine had not rejected that put while it was next, the buffer had met no limit, and a put over HTTP completed.

**Not the client.** The Java `Session` sends again only at the very tick at which its back-off ends. But each response wakes it, and it sleeps through no tick of a back-off.

**Wrong guess.** The large backlog's writer fills the engine's pool of waiting requests, the pool shrinks, and the puts behind a gap keep out the one that they wait for. A test of the engine
showed that this can happen, so it was mended. The script failed as before.

**That fix.** A request that later ones of its lane wait for needs only room in the pool, if its connector has under an eighth of that.

**Not chosen.** Letting every such request in would let one connector's clients close the pool to others. A [reserve](gap-shuts-out-missing-put.md) later replaced this rule.

**Its test.** `MemoryTest.aPutThatFillsAGapGetsInBesideAnotherConnectorsHoard`.
