# Ten `resume` calls killed two servers

**Found by** an independent model tester who worked across areas (`faults/isolation/resume_kills_servers.py`).

**Cause.** A page of 20 kept outcomes had no limit in bytes. With values of 2 MB it had 40 MB, and was copied at the leader and again at the server that forwarded the call.

**Fix.** The leader ends a page once it has passed 1 MiB, so it is no larger than any other answer.

**Cost.** A page of large outcomes has fewer than 20. A program must page until it reaches `nextSeq` − 1, and not stop at a short page.

**Test.** `HttpApiTest.aPageOfLargeOutcomes…`.
