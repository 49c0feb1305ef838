# A plain subscriber was refused

**Found by** an independent model tester of changes (`plain_subscriber_is_refused`).

**At a queue that only a drain reads: fixed.** It served the ports that it lets through, and then a reader, so it had no heir. `Pairing` now lets such a queue gain its first reader (`PartwayItemsTest`).

**Between two fifos in a row: fixed** (`--way row`, `--way leave`). They are one holder, which the subscriber parts, and a holder has only one heir. `Taps` now has them compared as one in both connectors, with the subscriber at both ends.
The next change may group the fifos otherwise, so marks and ways back are kept for each buffer (`PartwayItemsTest.aSubscriberComesAndGoesBetweenTwoFifos` and the two after it).

**Wrong guess.** A lost subscriber's filter is then both behind and ahead. Allowing that for any two lost readers let an item reach one that the other would have stopped, as `InheritanceTest` showed. So it holds only if one reader goes.

**Open.** A subscriber with a `jobs` or a join (`--way jobs`), and a row with initial items.
