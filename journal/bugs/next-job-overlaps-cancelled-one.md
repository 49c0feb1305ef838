# A cancelled job's handler overlaps its key's next job

A model that used 0.6.0 cancelled an order and put it again. The new job finished, and the old handler, which had not heard of the cancel yet, wrote last. The cancel had freed the key at once.

The row that remembers a cancelled lease now keeps its key. The key's next job is given once that attempt is reported or its lease ends, which it does not while the attempt lies in a buffer.
`CancelTest` and `next_job_overlaps_cancelled_one` show it, and `verify` knows the rule.

It costs that next job up to one lease. The row's format is the same, and a leader of 0.6.0 ignores its key.
