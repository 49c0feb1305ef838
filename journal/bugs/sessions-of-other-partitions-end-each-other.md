# Readers of one name at different partitions end each other

A model that tested 0.6.0 found it, with `sessions_of_other_partitions_end_each_other`, in each library.

**Cause.** An opening ends the unfinished ones of its name and port, which could otherwise end it later. Each begins at `NAME/PORT`, whichever partitions it wants.

**Fix.** It ends only those with which it shares a partition.

**Test.** `test_openings_of_one_name_at_other_partitions_do_not_end_each_other`.

**Cost.** None.
