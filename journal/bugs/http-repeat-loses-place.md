# A repeat over HTTP lost its place

**Found by** an independent model tester that checked a record of requests against the promises (`faults/progress/http_repeat_loses_place.py`).

**How it showed.** After the leader was killed, a put that was 2 s younger went first at 8 of 8 mergers.

**Cause.** The place was in the log, but only a repeat that stated its age took it up. An HTTP client states none. The age served to tell a repeat from a new request,
since the log also kept the places of requests that had been withdrawn long before.

**Fix.** The place belongs to the seq, and any request for that seq gets it. So the log must drop it in time: when the client closes its connection or resumes,
or a lease after a fault took the request away. That also covers the failure of a server that only forwarded the request (`--way forwarder`), and a repeat after `unknown`.

**Format.** A place is dropped by logging one for seq 0, which 0.4.0 reads the same way.

**Cost.** A small record when a request that had rivals is withdrawn.

**Test.** `RepeatOrderTest`.
