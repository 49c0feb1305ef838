# A closed writer's put fires at a server of 0.4.0 (open)

**Found by** an independent model tester of [the fix for shared names](closing-writer-ends-sharing-successor.md), which caused it (`closed_put_stays_at_old_server`). It takes libraries that are newer than their servers.

**Cause, by reading.** `close()` now sends `withdraw` in place of a resume, and 0.4.0 skips that field.

**Left to try.** Have `Opened` say that it was obeyed, and resume otherwise. The fix stays, since the resume ended other programs' sessions at every server.
