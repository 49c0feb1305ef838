# Formatted item kills servers

**Found by** an independent model tester of keyed buffers, with `faults/isolation/formatted_item_kills_servers.py`. One large item at `format` killed servers, again at each start.

**Cause.** The prices left out a double's digits, and the copy made at each level of nesting.

**Fix.** `format` pays for both before it begins, which costs a walk of the operand. [Every function's price](../prices-of-functions.md) is now tested.

**Test.** `ExtensionsTest`.
