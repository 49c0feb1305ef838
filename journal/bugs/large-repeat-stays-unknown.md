# A large repeat stays unknown

- **Found by** an independent model tester of HTTP. After a `resume`, the repeat of a batch of 500 got 503 from every server but the leader.
- **Cause.** Its answer has no `opened`. With the outcomes withheld it was empty, which also means that a server does not lead.
- **Fix.** Only an answer that is whole means that.
- **Tests.** `large_repeat_stays_unknown`, and `ForwardingTest`.
