# A replacement or `copies 5` picks a disk with no room

A model that tested 0.6.0 found it. The new copy fetched until its disk was nearly full, and waited for ever. Another queue on that disk stopped.

`CopyPlacer` knew nothing of disks. Heartbeats now carry each server's room and the bytes of the shards that it leads. A copy goes only where it fits, and first where it leaves the reserve alone. A move for balance needs the latter.
A move whose new copy fills up is planned again, and `copies 5`, `drain` and `remove` are refused if too few disks have room. A model that tested the fix found the last two missing (`drain_without_room_never_ends`). The new fields need no level, since earlier servers ignore them.

If no other disk has room, a joiner that has filled up keeps what it has fetched until one does.
`RepairPlanTest`, `full_joiner_blocks_replacement` and `conversion_fills_disk_for_good` show it.
