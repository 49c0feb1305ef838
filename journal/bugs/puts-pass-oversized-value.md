# TypeScript puts passed a value that was too large

**Found by** an independent model tester. A numbered writer skipped one record and doubled another.

**Cause.** Only the promise told of the value, so later calls took its number.

**Fix.** The rule for [rejected values](puts-pass-rejected-value.md) holds for those that the library rejects too.

**Test.** `puts_pass_oversized_value`.
