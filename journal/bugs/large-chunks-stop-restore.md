# A backup of a long backlog could not be restored

A backup took no chunk of a backlog to be over 4 MiB. But a long backlog's chunks grow to 4 MiB before their last item, and a `join`'s group may have 16 MiB.
`backup` saved such a chunk and reported success. `restore` read only its first 4 MiB, and refused the backup. A plain `fifo` with 360 MB on a 4 GiB heap was enough.
From 15 MB on, `backup` itself failed, on the JSON library's default limit for a string.

The bound is now 32 MiB, and only a request's size limits its strings. The files were always whole, so earlier backups can now be restored.

A cluster with 256 MB heaps still refused a chunk of 20.8 MB, which a larger heap had written: "gRPC message exceeds maximum size". Raising that limit would have let
six such calls fill the heap, and four fetches a follower's. So chunks now travel in pieces of 5 MiB, in backups, restores and between servers. Most are one piece.
A source checks the whole file for each piece, and a target gathers them in a draft on its disk.

`faults/saved/large_chunks_stop_restore.py` shows both. The other tests of backups had small heaps, on which chunks do not grow.
