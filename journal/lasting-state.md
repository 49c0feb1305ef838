# One answer to "what would be lost?"

A change, a purge, an undeploy and a new division each had a rule of its own for "empty". Each rule missed some state that is no item, and models that tested 0.6.0 found six such bugs.

Now each kind of state answers for itself, as [the internals](../docs/internals/lasting-state.md) describe.

| Question | Chosen | Rejected |
|---|---|---|
| A used log at `undeploy` | It needs `--force`. | Keeping its offsets beside the outcomes. The next connector may be any other, so nothing says which of its logs is the heir. |
| What an empty keyed buffer hands on | Its whole table, always | A list of the kinds that remember something, which is how a plain `jobs` was missed. Handing on nothing for the other kinds was tried, and hid them from the simulator's comparison of leader and follower. |
| Takes that were not acknowledged, at a new division | They refuse it, and `collect` works at closed ports. | Sending them to their keys' new partitions. A take has no key once a transformer has changed it. |
| Whose takes count | Those of resumed names and of the names that libraries and commands make up | All, since a plain HTTP client need never say `done` |
| A reader's numbers at a first division | Partition 0 gets a copy of the take ports. | Only their numbers. A second division would then overwrite outcomes that an HTTP client may still repeat. Inferring which ports were copied was tried, and hid those that 0.6.0 had left, so the catalog marks them. |
| `done` at a closed port | Through the catalog's leader | Through the closed session. A deploy may be copying the port, and would undo a `done` that was confirmed. |
