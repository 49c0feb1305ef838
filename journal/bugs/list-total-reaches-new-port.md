# A new port got old items inside a running total

**Found by** the model developer of [the rule for totals](items-pass-for-totals.md), who left it out (`faults/faithful/list_total_reaches_new_port.py`).

**How it showed.** A `readwrite` collected its items in a list, and a mask stood between it and its reader. One change put the mask in front as well and added a port, which got the unmasked items.

**Cause.** A total may gain ports after an edit of the way to it, since it is nobody's item and cannot be emptied. A list is a total by that rule.

**Fix.** The expression cannot tell, since `a + b` adds numbers and joins lists alike. The value can: a `Stock` says whether it is a number, a truth value or null. Any other total reaches no new port once the way to it has changed.

**Cost.** Such a port needs a total of its own, which starts empty. That also holds for a record of counts, which nothing tells from an item.

**Test.** `InheritanceTest.aTotalThatMayContainOldItemsReachesNoNewPort`.
