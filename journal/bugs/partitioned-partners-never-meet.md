# `deploy --partitions` accepts connectors whose writers never meet, or whose limit multiplies

A model that reviewed 0.6.0 found it. The shipped alternator hung in two partitions, a `binop` stranded acknowledged items, and a rate limit of 2 passed 8.

`Separability` listed what it refuses, and accepted the rest. Its switch now has no default. A channel that joins items is safe only if `Meetings` shows that they come from one source in that step, and a buffer only if its items can reach a port or act on another buffer.

Some sound connectors now need `--independent`, such as a fork whose branches are buffered and meet again. One that already runs is not refused. `SeparabilityTest` and `partitioned_partners_never_meet` show it.
