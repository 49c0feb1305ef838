# A closed writer's put fired at a server of 0.4.0

**Found by** an independent model tester of [the fix for shared names](closing-writer-ends-sharing-successor.md), which caused it (`closed_put_stays_at_old_server`). It takes libraries that are newer than their servers.

**Cause.** `close()` now sends `withdraw` in place of a resume, and 0.4.0 skips that field.

**Fix.** `Opened.withdrawn` says that it was obeyed. Otherwise a writer that has resumed its name resumes it once more.

**Left.** That resume ends the sessions that share the name, and a writer that only shares it has no such means. Release 0.4.0 has no other way past an upload. Nor does it log whose a request is.

**Tests.** `test_closing_a_named_writer_resumes_if_the_server_cannot_withdraw`, and the script, which needs a build of 0.4.0.

**Since 0.6.0** no server of 0.4.0 can run beside this release, so that path and its script are gone.

**Area:** upgrades
