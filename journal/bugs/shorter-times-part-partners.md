# Two shorter times sent partners to `late`

**Found by** an independent model tester of changes (`shorter_times_part_partners`).

**Cause.** A shorter wait never counted as behind. But an item had waited in the old delay for longer than the new join allows.

**Fix.** It counts as behind if a join after it gets a shorter time too.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
