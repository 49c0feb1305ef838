# `status` of 0.1.0 fails against later servers (open)

**Found by** an independent model tester of the operator's tools (`faults/old_status_fails.py`).

**How it showed.** Exit code 2, `Unrecognized field "version"`, against a healthy cluster.

**Cause.** The commands of 0.1.0 and 0.2.0 reject a reply with a field that they do not know, and 0.2.0 added `answeredBy` and `servers[].version`.

**Why it is open.** Both releases send the same request, and neither names itself. Leaving the fields out unless they are asked for would mend
0.1.0's command by breaking 0.2.0's, and every program that reads them. Use the command of the servers' release.

**What was done.** This release's commands ignore unknown fields, so it cannot recur (`ClusterOptionTest`).
