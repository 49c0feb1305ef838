# Takes alone fill the disk with a history

**Symptom.** Sixteen subscribers of a log with 20 MB of items made its history 322 MiB. The disk filled, the shard stopped, and a trim could free nothing, since no snapshot could be written. `--max-bytes` did not help.
A model that tested the commands found it. `faults/isolation/recorded_takes_fill_disk.py` shows it.

**Cause.** A history's limits closed only put ports, on the assumption that each item is taken a bounded number of times. A log's and a variable's are not.

**Fix.** Take ports close on all of the connector's shards once a disk with its history allows a buffer under 16 MiB. The first fix also closed them at twice `--max-bytes`, but takes are promised to go on at that limit, and a log with many subscribers could not have been drained.
`TinyLimitsTest` has it with a variable, also across a cut.
