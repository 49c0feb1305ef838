# A join's groups left out of order after a failover

An item waits in a join's inlet while an earlier one is read from disk. Only the leader knew the order of those items across the inputs.
Its successor took them input by input, so groups of different keys filled in another order than their steps had. `sim/seeds keyed 724` found it.

The store now keeps the input of each item that waits. An item that is grouped in the record of its own step, as nearly all are, writes nothing more.
A number on every item would also have served, but each put would have paid for it.

`KeyedTest` runs that seed.

**Area:** faithful
