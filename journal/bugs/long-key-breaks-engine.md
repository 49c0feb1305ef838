# A key of 1,000 digits broke an engine

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of connectors (`long_key_breaks_engine`). [Keeping all digits](../long-numbers.md) had caused it.

**Cause.** Written in its one form, the key had a few more digits than any parser took.

**Fix.** The limits on numbers and keys apply where items enter. What a connector has made is read without them (`JsonParsers.ofMadeItems`).

**Test.** `BlameTest.theLongestKeyCanBeForecastAndRead`.
