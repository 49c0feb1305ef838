# `status` of 0.1.0 fails against later servers

**Found by** an independent model tester of the operator's tools (`faults/upgrades/old_status_fails.py`).

**How it showed.** Exit code 2, `Unrecognized field "version"`, against a healthy cluster.

**Cause.** The commands of 0.1.0 and 0.2.0 reject a reply with a field that they do not know, and 0.2.0 added `answeredBy` and `servers[].version`.

**Why it stayed open.** No server can give both releases what they were promised. Their sources send the same gRPC request through the same version of gRPC, with no header
but the token, and their connections begin with the same bytes. So both get one reply. With the fields, 0.1.0's command fails. Without them, 0.2.0's shows no versions,
and a program that reads these documented fields through its libraries breaks. Use the command of the servers' release.

**What was done.** This release's commands ignore unknown fields, so it cannot recur (`ClusterOptionTest`).

**Since 0.4.0**, neither is served. Later commands give each call an id, so a call from gRPC's Java library without one is told to use the servers' release.

**Since 0.6.0** command lines before 0.4.0 are not served, and the script is gone.

**Area:** upgrades
