# In a mesh, a cancel misses an acknowledged job

Two models that tested 0.6.0 found it, one by reading and one in a record. With 20 ms between sites, 17 of 20 cancels missed a job whose put had been answered, or took one that was put after them.

A cancel needs the buffer's shard to decide every step at its inputs. `KeyedPlaces` knew that, but `Meshes` had a list of its own, with only `join`. In a mesh the writer's shard decides and answers first.

Both now read [`Need`](../placement-needs.md). `NeedsTest` and `cancel_misses_job_in_mesh` show it, and `unsafe_placement_is_mended` shows that a mesh of 0.6.0 is placed anew.
Such a ring is now a tree, so some of its steps take a detour.
