# The example ledger alters an opaque item

- **Found by** an independent model tester of the clients. The TypeScript ledger saved the byte `f8` as U+FFFD, and acknowledged the item.
- **Cause.** It passed items through `text()`.
- **Fix.** It writes the bytes. The three services for receipts had the same mistake, and failed at every start on most such items. They now write `forBase64`.
- **Tests.** `ledger_alters_opaque_item`, and `test_opaque_bytes_reach_the_ledger_and_the_receipt_unaltered`.
