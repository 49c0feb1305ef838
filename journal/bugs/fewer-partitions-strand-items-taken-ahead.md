# Fewer partitions strand the items that a reader has taken ahead

A library's named reader takes ahead, so some of its completed takes have never reached its program. They counted as delivered, and a deploy with fewer partitions
was accepted. The reader then opened only the partitions that were left, and never got those items. No release had this.

A new division is now refused while a port that would go keeps a take of a name that has been resumed, as every library's has. Refusing for any kept take, as a change
does for a port that goes, would have made each HTTP client say `done` first, although it has seen all that it took and its outcomes are promised to stay readable.

An `undeploy` and then a deploy got round that check. It now covers the undeployed partitions that would not return. Refusing the `undeploy` would have been wrong, since a deploy with the same number gives the items back.

That check at first covered the rows of earlier divisions too. An HTTP client that resumed while its port was going then counted as such a reader, could no longer say `done`, and forbade every later division.
The cluster simulator found that, and `ScenarioTest` has it. Only the latest division is judged now.

`faults/exactly_once/partitions_check_routes.py` and `faults/saved/fewer_partitions_strand_takes.py` have the cases.
