# A step that a priority forbade condemned an item

**Found by** an independent model tester of keyed buffers, with `faults/faithful/passed_over_put_condemns_item.py`. An item that suited a high put became a dead letter for failing with a low one.

**Cause.** The search returned a failing candidate without asking the `Judge`.

**Fix.** A failing candidate is judged like any other, for priorities and needless losses, and its step relies on the same reasons. `Stalemate`, `Prospects` and `Explainer` do likewise. A forbidden step counts no strike.
So a bad put at a low input is refused only when its turn comes, as a good one is served only then.

**Test.** `BlameTest`. `AgreementTest` asks the reference whether a priority forbids the failing flow.
