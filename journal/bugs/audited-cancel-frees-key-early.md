# A cancelled attempt in a fifo frees its key, if its copy was read

A model that tested [the hold of a cancelled attempt](next-job-overlaps-cancelled-one.md) cancelled a job whose attempt lay in the workers' fifo, and whose copy an audit had read. Both jobs of the key then ran at once.

The cancel took the audit's take for a worker's. The hold now goes on with the attempt's own search. `CancelTest` and `audited_cancel_frees_key_early` show it.
