# A timeout is refused only on a verdict

**Problem.** Within one fragment, two windows stood in for facts. A request that had timed out waited 100 ms for a slow search, and was then refused while its partners waited
(`faults/progress/timeout_ends_long_search.py`). One behind an earlier request of its client stayed on offer for 300 ms, and met later partners (`faults/faithful/queued_timeout_meets_later_partner.py`).
Reading the code showed two more wrong refusals. Of several puts that timed out together, only the first was tried against the filters. And a reader whose kept outcomes were on their way to disk was refused beside a waiting item.

**The rule.** A refusal needs a verdict on that very request.

| The region's search | Then |
|---|---|
| Found no step | The first request is refused. An expired one behind a waiting one is taken out of the search. |
| Has not ended | They wait for it, however long. |
| Keeps finding other steps, or has not seen this put's item | `Closings` asks whether any step could serve it, as across a cut. |

A forwarder answers `unknown` 750 ms after the timeout. That used to withdraw the request and cancel its search, so repeats never got an outcome. A request that waits only for its verdict now outlasts its forwarder.

| Rejected on paper | Why |
|---|---|
| Ask `Closings` whenever the shard is behind | Under overload, each polled queue would build a second automaton. |
| Refuse the queued request in its turn | Its own partner may have waited all along, behind a filter. If the earlier one is served, it gets `unknown`. |
| Answer it `unknown` at once | Libraries round the timeouts of a batch up by as much as 10 ms, so a later put often expires first. Those would lose their refusals. |

**What the 300 ms still decide.** Only whether a queued request hears `refused` or `unknown`, and both are true.

A question that is too long for a turn is [answered on another thread](unseen-is-not-absent.md#only-with-proof).

**Tests.** `LatePartnersTest` and `FairTurnsTest`. `BackPressureTest`'s take has its 2 s again.
