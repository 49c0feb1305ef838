# A history is wrong about parts that have gone

A model that tested the commands found all three. `faults/operations/history_of_former_parts.py` tests them.

| Symptom | Cause | Fix |
|---|---|---|
| After an undeploy, `history` answered 503 for ever. | A part with no steps and no outcomes is removed, and the search waited for it. | An absent part counts as empty if the catalog confirms afterwards that its row is still undeployed. |
| `--key` left out the steps of former partitions. | Each part searched by the key that it had been deployed with. | All search by the name's latest key. |
| Former partitions' steps went after their old time, though a deploy had set a longer one. | No change reaches an undeployed row. | A deploy tells them the time before it answers. |
