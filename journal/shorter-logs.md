# A log that spans one snapshot

**Problem.** A new cluster that is offered 600,000 puts a second falls behind, and the disk then slows.

A log was released only at snapshots, as far as the one before, and so spanned two intervals. It is now released continuously, one interval behind its end.
