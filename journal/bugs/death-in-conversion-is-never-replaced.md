# A server that dies during `copies 3` is never replaced

A model that tested 0.6.0 found it. The move to three copies waited for the dead one to have its chunks, and no shard that moves gets a replacement. A second death stopped the shard.

`RepairPlan` planned a move again only if an *arriving* server had gone, and a move to fewer copies has none. `CopyPlacer.redirected` now also leaves a target with a dead copy for one with fewer.
`RepairPlanTest` and `death_in_conversion_is_never_replaced` show it.
