# Names that have settled nothing stay at their port

**Open.**

**Found by** an independent model tester of [the fix for replaced sessions](replaced-session-outlives-tombstone.md), which caused it.

**How it showed.** A program opened and closed 66,000 named writers, and put nothing. The port then refused every new client. A throwaway name also stays if its opening is cancelled.

**Cause.** A stream pins its name's ledger, so that a replaced session can be told from an idle one. The pin outlives a clean close. A cancelled opening seems to send no erasure, which was not traced.

**Why that fix stays.** Without the pin an item is doubled, which is worse.

**Still to do.** No fix has been tried. A clean close of a name's last session could lift the pin, and a cancelled opening could erase its throwaway name.

**Tests.** `faults/idle_names_fill_port.py` and `faults/cancelled_opening_keeps_name.py` are expected to fail.
