# After a move, `describe` named the old server

An independent model tester of the console found it in 0.2.0. The console drew a moved connector on the server that it had left
(`faults/operations/describe_names_old_server.py`).

## Cause

A plan names each part after the shard on which it was deployed, and `describe` took that for where it runs.

## Fix

It looks each part up in the layout.

## Cost

None.

## Tests

`DeployTest.describeFollowsAMove`.
