# A bag filled the disk's reserve

**Found by** a model that tested 0.6.0, with `bag_fills_disk_reserve`. A `bag` took 606 MB on a disk of 700. No snapshot fitted any more, so the log filled the rest, and the shard stayed down.

**Cause.** The disk's limits looked only at chunks, and the reserve was fixed. But whatever a shard keeps in its heap lies in the last snapshot, and needs as much again for the next.

**Fix.**

| Rule | Why |
|---|---|
| The reserve includes each copy's next snapshot, taken as the last one and all that was logged since. | That bound knows no kinds of state, and costs nothing to keep. |
| The pools of loose items, kept takes, and tables and cells have at most as much free as a buffer may keep on the disk, and 6 MiB. | So every large holder stops, whatever its kind, and small ones go on. |
| A rack's items count as its backlog on the disk. | `status` then names the disk as the reason. |
| A snapshot that may not fit is measured first, and left out if it does not. | It would stop the log, and with it the takes that make the next one smaller. That is how a folder that 0.6.0 has filled comes back. |
| While space is short, a copy with a large snapshot measures its state now and then, and saves it if it has shrunk. | A purge or a drain logs too little for a snapshot, so the room would not return. |
| Once no allowance is left, a part may add 4 MiB and its shard 24. Then only what is there moves on. | An empty buffer always took an item, so 400 of them filled the disk. |
| A move or a change is refused unless the disks have room for twice what it carries in the heap. | That goes through the log, and then into a snapshot. A model that tested the first fix showed it too (`change_of_full_bag_fills_disk`). |

**Tests.** `FullDiskTest`, `ShortOfSpaceTest`, and `each_kind_fills_disk`, which also starts on a folder that 0.6.0 has filled.

**Costs.** On a small disk a bag holds about a third of it. While a large snapshot is written it counts twice, so on a nearly full disk writers may wait for those seconds.
