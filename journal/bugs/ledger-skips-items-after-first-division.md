# The manual's reader skipped items once its queue got partitions

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/ledger_skips_items_after_first_division.py`.
- **How it showed.** The reader's numbers at partition 0 began at 1 again. Its ledger had a higher one, so it acknowledged and dropped 50 of 100 items.
- **Cause.** `q` and `q@0` are different connectors, each with clients of its own, though the libraries call both partition 0.
- **Fix.** Each inherits the take ports of the other, if that ran last.
- **Cost.** An install may fetch from two deployments, which needs level 4. Below that, a division that needs both is refused.
- **Test.** `LastingStateTest`, at `DIVIDE`.
