# A failing key blamed a good item

**Found by** an independent model tester of keyed buffers, with `faults/faithful/failing_key_blames_good_item.py`. With a `binop` before a `join` or `jobs`, orders that lacked the key's field made good berths dead letters.

**Cause.** `Diagnosis` looked into the inlet's check, which is the expression `value`, and never into its key.

**Fix.** It looks into the key. The check at `result` had the same fault, and now names the field that it turns down.

**Test.** `BlameTest`.
