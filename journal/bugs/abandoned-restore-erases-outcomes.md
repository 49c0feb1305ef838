# After an abandoned restore, old puts fire again with no `--reuse`

A model that tested 0.6.0 found it. A restore empties the cluster's undeployed connectors as it begins, and counts on the backup to replace them. It was given up, the name was deployed, and a replay delivered its lines twice.

The edit that erases them now also marks them as forgotten, and only the restore's end takes that back. `abandoned_restore_erases_outcomes` shows it, and is a guard.
