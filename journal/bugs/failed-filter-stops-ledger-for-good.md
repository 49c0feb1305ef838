# One failed filter stops TypeScript's ledger at every start

A model that tested 0.6.0 found it, with `failed_filter_stops_ledger_for_good`.

**Cause.** The loop threw in the item's place, and the process ended before `done` had passed that refusal.

**Fix.** The loop saves `done` before it throws. The three ledgers now print the refusal and go on.
Java had the opposite fault: it dropped such a refusal if its take's caller had gone, or if it came in surplus. It now treats it as an item.

**Test.** The script, and `TakersTest`.

**Cost.** None.
