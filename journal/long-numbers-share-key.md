# A `join` paired items whose long numbers differed

- **Found by** an independent model checker: `faults/long_numbers_share_key.py`. The ids 9223372036854775809 and 9223372036854775810 left as one
  group, whose key was neither. So did two numbers of 20 digits. No release had this.
- **Cause.** CEL gets an integer beyond 64 bits as a double, and the key was that double's text.
- **Fix.** A double of 2^63 or more is no key. The put is refused, or the item set aside, and the error says to send a string.
- **Rejected.** The item's own digits would be exact, but only a key that merely picks a field can be traced to them.
