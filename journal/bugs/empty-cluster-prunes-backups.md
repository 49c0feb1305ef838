# `backup --keep` deleted the backups from before a disaster

- **Found by** a model that read the command, and shown with `empty_cluster_prunes_backups`.
- **How it showed.** A schedule went on against a new cluster, or one that had been emptied for a restore. After N runs, no backup with the items was left. `restore` also chose the newest, empty one.
- **Cause.** Pruning counted every backup in the folder as a successor of those before it.
- **Fix.** A backup supersedes only those of its own cluster, whose id stands in its catalog, and one without connectors only its like. The command names the rest. `restore` wants `--backup` if the newest is empty.
- **Cost.** After a restore into a new cluster, or `adopt`, the former backups stay until they are deleted by hand.
- **Test.** The script, in both ways.
