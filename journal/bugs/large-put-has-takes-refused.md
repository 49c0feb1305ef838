# Takes were refused beside large puts

**Found by** an independent model tester, with `large_put_has_takes_refused.py`. Takes with a timeout of 0 were refused while puts of 700 KB and a backlog on disk waited for them.

**Cause.** To read such an item took more than a turn's work for verdicts, and `Closings` then refused if the planner was at rest. If it never was, no verdict came.

**Fix.** The question is [answered on another thread](../unseen-is-not-absent.md#only-with-proof).

**Tests.** The two costly cases of `TrueRefusalsTest`.
