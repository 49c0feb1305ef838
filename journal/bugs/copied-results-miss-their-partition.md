# Copied results miss their partition

A port is routed by ticket only if its puts reach nothing but a `result`. One that also fed an audit queue was routed by key, and `deploy` accepted that. Its results reached
other partitions, which took their tickets for past ones, so the jobs ran again and again. No release had this.

Such a port is now among the parts that mean something else in partitions. `SeparabilityTest` and `faults/faithful/copied_results_miss_their_partition.py` have it.
