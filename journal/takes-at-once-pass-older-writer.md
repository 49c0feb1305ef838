# Takes that begin together pass an older writer (open)

- **Found by** the audit of unreleased work, as its finding 29. That probe was then made to accept any order. The audit now has its strict form, which fails.
- **How it shows.** Seven puts wait behind a tree of mergers on several servers. Takes that come one by one get them oldest first. One reader's seven takes at once get
  the same items in another order. Nothing is lost or doubled.
- **Cause,** as that work inferred it. The steps are under way together, and each gets the reader's next take when its own votes arrive.
- **Not tried.** Letting them take effect in the order of planning would make a step wait for a writer that it does not need, which another promise forbids. A fix must
  bound that wait, as the one for a late vote is bounded.
- **Test.** `faults/takes_at_once_pass_older_writer.py`, expected to fail, and the audit's probe `oldest_writer_of_a_tree`.
