# Unpacked over an older release, the new one ran the old server

**Found by** an independent model tester of the operator's tools (`faults/upgrades/upgrade_runs_old_code.py`).

**How it showed.** `--version` gave the new number, and the server was 0.1.0's.

**Cause.** The class path was every jar in `lib/`, and the older modules sort first.

**Fix.** A release lists its jars in `lib/jars.list`, and the launcher uses only those.

**Cost.** None. The old jars stay on the disk, unused.

**Tests.** `packaging/check` unpacks the archive over a jar that would come first.
