# A new count of partitions ends a log's subscribers

A log whose items had all been taken and had expired counted as empty, so a deploy with another count was accepted. The new partitions began without its subscribers and
their filters, and at offset 0. What was put next could expire before a subscriber came back. No release had this.

A new count or key is now refused while any log has a subscriber, or has given an offset. `faults/saved/repartition_ends_subscribers.py` shows it.
