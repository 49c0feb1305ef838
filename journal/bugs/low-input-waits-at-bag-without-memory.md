# A low input waits while the high one's bag lacks memory

**Found by** a model that tested 0.6.0, with `low_input_waits_at_bag_without_memory`. The high input of a `prioritymerger` also fed a bag that had met its share of the heap. The low put needed no bag, and still timed out.

**Cause.** A buffer that has places left and only lacks memory is no reason for a step. That is on purpose, but a bag can stay so for ever.

**Still open.** Add heap, or purge the bag. Two fixes were judged by reading, and neither was built:

| Option | Why not |
|---|---|
| Count the lack of memory as a reason | The heap's size would then decide which step fires. A cancel could pass the group that it must follow. |
| Let further items wait in the bag's inlet, on disk | They would be acknowledged and yet hidden from searches, and timed takes and cancels would wait for them. A bag has to search and cancel on disk first. |
