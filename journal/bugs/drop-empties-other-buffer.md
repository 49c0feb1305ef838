# `--drop` also emptied a buffer that it did not name

**Found by** an independent model tester of 0.5.0 (`drop_empties_other_buffer`).

**How it showed.** Two fifos had a subscriber between them. A change removed it, with `--drop` for the first fifo, and the second one's items were gone too.

**Cause.** The rules judge such fifos as one row, and the name of any buffer stood for the row. The same held where placement had cut a row, and for `--keep`.

**Fix.** [A name means one buffer](../logged-heirs.md). A refusal lists a flag for each.

**Tests.** That script, `FlagsTest` and `ShownHeirsTest`.
