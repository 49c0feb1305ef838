# A plain subscriber was refused

**Found by** an independent model tester of changes (`plain_subscriber_is_refused`).

**At a queue that only a drain reads: fixed.** It served the ports that it lets through, and then a reader, so it had no heir. `Pairing` now lets such a queue gain its first reader (`PartwayItemsTest`).

**Between two fifos in a row: open** (`--way row`, `--way leave`). They are one holder, which the subscriber parts, and a holder has only one heir.
