# A folder without its newest manifest passed for whole

With the newest manifest deleted, `backup --verify` passed, and `restore` used the backup before without a word.

The manifest was the only sign that a backup had finished. Chunks that no manifest lists cannot be the sign, since a backup that fails leaves those too.
A mark written at the start would make such a failure spoil the folder.

A backup now ends by leaving an empty file in `finished`, named like its manifest. The newest of those must have its manifest. Older manifests may be deleted.
A folder that has lost both files still looks like one whose last backup failed. `faults/saved/backlog_is_backed_up.py` covers it.
