# A rejected value stopped two examples for good

**Found by** an independent model tester of the clients.

**How it showed.** `issue_receipts` crashed at every start on an item of 1.6 MB, whose Base64 does not fit a receipt. `from_postgres.py` did so on a row that was too large or too deep.

**Cause.** Neither caught the rejection, and both go by numbers, so they met it again.

**Fix.** Both open the writer again, and fill the number that is still free. The service puts a receipt without the item. The bridge sets the row aside with the reason, and numbers the later ones afresh.
Checking sizes beforehand would miss the other limits on a value.

**Tests.** `large_item_stops_receipts` and `bridge_mishandles_rows --way rejected`.
