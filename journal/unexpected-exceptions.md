# Unexpected exceptions have one owner

**The problem.** In 0.4.0 about twenty places logged an exception and went on. `RevisionScan` threw under ordinary faults for a whole release, and two engines failed three times a second
while `status` said Healthy. The fault scripts deleted the logs unread. Independent model testers found both by reading logs.

**The rule.** A throwable that no caller expects goes to `Bugs.report`. That counts it, logs it with a fixed sentence, and keeps a short description.

| Who | What they see |
|---|---|
| An operator | `status` and the console name the server, `status --check` fails, and `bugs_total` rises. |
| Tests with servers in their own process | `NoBugs` fails the test, unless its tag says that it plants one. |
| End-to-end tests, fault scripts, the conformance suite and the audit | They search the logs for the sentence, so a server that was killed since still counts. |

**Choices.**
- The mark stays until the server restarts. A window of some minutes was the other option. But an exception can leave a thread dead or a change half made, and waiting mends neither.
- `status` has the exception's class, and not its message, which may quote an item.
- The count belongs to the process, since threads and event loops have no server at hand.
- 0.4.0 ignores the new field of a survey, so no level of formats changed.

**Not counted.** A connection's own failures, since any peer can cause those, and an exception that only completes a future which nobody reads.
