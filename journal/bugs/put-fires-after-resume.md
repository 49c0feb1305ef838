# A put fired after `resume` had ended it

**Found by** an independent model tester, in a record of clients' requests (`faults/exactly_once/put_fires_after_resume.py`).

**How it showed.** Puts waited through a follower that was cut off. Their writers resumed elsewhere. After the heal all 20 fired, and the new puts got 422.

**Cause.** The forwarding server repeats a request by itself, and nothing said that it was older than the resume.

**Fix.** A request over HTTP acts only in the name's current [generation](replaced-session-lives-on.md). The server that took it shows the last that it
had heard of when the request came. If that is not the current one, the leader compares the request's age with the generation's. An older request gets 503.
For a newer one the leader names the generation, and the request is sent again. Once a try may have been accepted, it keeps its generation for good.

**Cost.** A name's first request through a server takes one more round trip to the leader, and a commit if the name has resumed. A request that meets a
resume, or a failover just after one, may get 503 and need a repeat.

**Test.** `GenerationsTest.aSingleRequestIsJudgedByItsAgeUnlessItShowsTheGeneration`, `ForwardingTest.aRequestThatMayHaveBeenAcceptedStaysInItsGeneration`.

**What stays.** A plain HTTP request carries no generation. If the network holds it before any server sees it, it is the same as a new one. See [that page](network-holds-request.md).

**Set aside.** Taking every inherited generation for new, which would answer 503 to ordinary requests that wait out a failover.
