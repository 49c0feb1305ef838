# A put through a near site fired after its `resume`

**Found by** an independent model tester of the clients (`faults/exactly_once/near_put_fires_after_resume.py`).

**How it showed.** With 2 to 16 ms between sites and no fault, a put that came 1 ms before its client's `resume` or `forget` fired afterwards.

**Cause.** A server knows a generation's age only to within a message's way. So that a request just after its `resume` would pass, it forgave 10 ms.

**Fix.** It forgives nothing. Instead `resume` and `forget` over HTTP answer 30 ms late, which makes the next request surely newer.

**Cost.** Those 30 ms. A `resume` over gRPC does not wait, so an HTTP request of that name which follows within a message's way may get 503.

**Test.** `ForwardingTest.norOneThatIsNewerByNextToNothing`.

## A far server turned the next request away

**How it showed** (`faults/exactly_once/far_request_after_resume.py`). Through a server that was over 30 ms from the leader, a request that followed its `resume` at once got 503.

**Cause.** Without clocks that agree, only a longer wait can tell it from a stale one, and no server knew the longest way in its cluster.

**Fix.** Each server measures its round trip to each other site, three times (`Distances`). `resume` and `forget` wait half of the longest besides. No `resume` waits for a measurement,
so a site that is cut off delays none. A wrong measure can cost a 503, but lets no stale request in.

**Cost.** That wait, and 24 echoes from each server to each other site.

**Tests.** `DistancesTest`, `ForwardingTest.aResumeIsAnsweredOnlyWhenTheFarthestServerCanTellThatItIsPast`.
