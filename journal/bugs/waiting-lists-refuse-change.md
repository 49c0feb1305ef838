# Lists at `cancelled` refuse a change that keeps the buffer

A model that checked a record of 0.6.0 saw a change refused twice, since a `cancellablejobs` held 5 items in 4 places. The lists that wait at `cancelled` take no places, but counted.

A buffer that gets no fewer places now always fits. `InheritanceTest` and `waiting_lists_refuse_change` show it.

**Area:** operations
