# `why` failed the engine, and answered falsely

- **Found by** an independent model tester of the operator's tools, with `faults/isolation/why_stops_shard.py`.
- **How it showed.** Asked about an output of the textbook's exclusive router, each leader threw "a candidate conflicts with itself".
- **Cause.** `Explainer` found a candidate in a world where the asked end was supposed ready, and had it judged in the real one.
- **Fix.** The judge sees the same suppositions. An exception while explaining, for `why` or for a claim, becomes part of the answer and
  ends no term. An inquiry that waits for a core answers when its time is up, so that its shard is not called unreachable.
- **A second bug**, which the new test found in 44 of 4,000 random connectors: only the first candidate was judged. So a take behind a
  priority merger was said to wait for the high input, which would have served it. Now the other candidates are tried too.
- **Cost.** Up to 64 candidates for a question.
- **Test.** `ExplanationsTest` compares the answers with the reference semantics.
