# Kept takes of undeployed connectors stop a neighbour (open)

**Found by** the fixer of [unreserved memory](unreserved-memory.md), with `faults/memory_soak.py --load wide_rounds`. `faults/undeployed_takes_stop_neighbour.py` is the short form.

**How it shows.** Readers of many connectors take large items and never say `done`. The connectors are undeployed with `--force`. A take at another connector of the shard is still refused. Nothing is lost.

**Cause.** An undeploy keeps clients' outcomes, and `--force` drops their values only if it drops items too. A heap dump showed the ten stopped parts' accounts still open, with 81 MB on a shard whose share was 22.

**No fix was tried.** Closing those accounts would free the neighbour, and their values could go [to disk](upgrade-keeps-crash-loop.md). But nothing would then bound their other outcomes, or the regions that such a part
keeps. Whether a `done` at the closed ports frees the share was not checked.
