# A changing pool starves a region that has a `lossy` or a priority

A model that checked a record of 0.6.0 found it. It is open.

To lose an item or pass a priority, a search must show that nothing in the pool fits. If that outlasts a turn, any `add` or `remove` meanwhile outdates it, and it begins again without end. Other requests starve behind it.

Nothing has been tried. A `remove` cannot give the step a rival, and only the new items would need a second look. Or the pool's inputs could be held still for one search. `changing_pool_starves_put` shows it.
