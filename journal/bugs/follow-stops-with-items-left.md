# Follow stops with items left

- **Found by** an independent model tester. `take --follow --timeout 1s` exited with 0 after 1,743 of 6,000 items.
- **Cause.** The first overdue take ended the command, though items were still arriving.
- **Fix.** An overdue operation ends a command only after a second without any outcome. A `take` that ends so says it, and does not exit with 0.
- **Cost.** A command may give up under two seconds later.
- **Tests.** `faults/clients/follow_stops_with_items_left.py`, and `test_a_take_that_gives_up_does_not_claim_that_nothing_is_left`.
