# Behind a router, an attempt loses its lease in a fifo

A model that tested [the new search for attempts](../attempts-on-their-way.md) routed jobs to two fifos whose workers were away. The attempt lay in one, and expired since the other way was clear. The job then ran twice.

A router was treated like a `lossy`. A clear way behind a router, or behind a filter that cannot be run, now proves nothing while another way may hold the attempt. `SilentWorkerTest` and `routed_attempt_counts_in_buffer` show it.
