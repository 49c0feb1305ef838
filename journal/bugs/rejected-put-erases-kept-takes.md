# A rejected put erased kept takes

**Found by** an independent model tester of 0.4.0. A put that named an output got 400, but its `done` erased the name's kept takes there.

**Cause.** `Batch` applied `done` before the direction was checked.

**Fix.** A `done` that comes with operations counts only at a port of their direction (`Session.doneBefore`).

**Second fix.** At the right port, the `done` of a request that got 410, 422 or 429 was still applied. Now it waits until one of the request's operations is accepted, which is judged as if it had been applied.
A stream's `done` stands by itself: it has its own answer, `done_saved`, for which the libraries wait.

**Tests.** `LimitsTest.aDoneThatComesWithTheWrongOperationErasesNothing` and `aSingleRequestThatIsRejectedErasesNothing`.
