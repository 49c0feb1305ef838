# A writer stalled beside another connector's waiting puts

**How it showed.** In `backlog_stops_before_full_disk`, on a machine with a load of over 100, the small queue stopped at 370, 357 and 358 items of 10 KB. `why` said that the next seq had
not arrived. In the two runs that waited, the rest were refused at their timeout of a minute. That was three of about ten fills. Some thirty more, with prints added to the client and the stream, went through.

**Still open.** In the third stall the engine had not rejected that put for lack of memory while it was next, the buffer had met no limit, and a put over HTTP completed. So the put was probably skipped by `Backpressure`,
and then not sent or not read again. Reading found no fault. One suspect is that the Java `Session` sends again only at the very tick at which its back-off ends.

**Wrong guess.** The large backlog's writer fills the engine's pool of waiting requests, the pool shrinks, and the puts behind a gap keep out the one that they wait for. A test of the engine
showed that this can happen, so it was mended. The script failed as before.

**That fix.** A request that later ones of its lane wait for needs only room in the pool, if its connector has under an eighth of that.

**Not chosen.** Letting every such request in would let one connector's clients close the pool to others. So a connector that has over an eighth of the pool behind a gap
can still wait until the pool grows again.

**Test.** `MemoryTest.aPutThatFillsAGapGetsInBesideAnotherConnectorsHoard`.
