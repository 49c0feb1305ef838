# A `join` paired items whose long numbers differed

- **Found by** an independent model checker: `faults/faithful/long_numbers_share_key.py`. The ids 9223372036854775809 and 9223372036854775810 left as one
  group, whose key was neither. So did two numbers of 20 digits. No release had this.
- **Cause.** CEL gets an integer beyond 64 bits as a double, and the key was that double's text.
- **First fix.** A double of 2^63 or more was refused as a key, since only a key that merely picks a field seemed traceable to the item's digits. That shut out unsigned 64-bit ids.
- **Fix.** Such a key is the item's own number that rounds to it. If there are several, the expression runs again with those as strings, and shows which one it picks.
  It fails only if it computes with one of several, so that the key cannot be traced.
