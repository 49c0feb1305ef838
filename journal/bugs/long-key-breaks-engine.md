# A key of 1,000 digits broke an engine

**Found by** an independent model tester of connectors (`long_key_breaks_engine`). [Keeping all digits](../long-numbers.md) had caused it.

**Cause.** Written in its one form, the key had a few more digits than any parser took.

**Fix.** The limits on numbers and keys apply where items enter. What a connector has made is read without them (`JsonParsers.ofMadeItems`).

**Test.** `BlameTest.theLongestKeyCanBeForecastAndRead`.
