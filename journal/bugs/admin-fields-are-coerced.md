# Mistyped admin fields were acted on

**Found by** an independent model reviewer (`faults/operations/admin_fields_are_coerced.py`).

**How it showed.** `"force": 2` dropped items, `"shard": 1.9` meant 1, and `recover` without `shard` meant the catalog.

**Cause.** Jackson converts between scalar types by default, and gives 0 for a number that is missing.

**Fix.** Admin requests are read without any conversion. A field that is given twice gets 400 too, and `shard` is required.

**Cost.** A program that sent `"true"` or `"5"` in quotes must drop them.

**Test.** `HttpRequestsTest.badRequestsAreExplained`.
