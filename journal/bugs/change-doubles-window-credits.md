# A change doubled a window's credits

**Found by** an independent model tester of the fixes to changes (`faults/faithful/change_doubles_window_credits.py`). The fix for
[change-keeps-old-token-count.md](change-keeps-old-token-count.md) had caused it.

**How it showed.** Three items held all three credits of a window, which was changed to five. Eight credits then existed, and no item could leave.

**Cause.** An empty buffer whose initial tokens differ was started afresh, but such a buffer is empty exactly when all its tokens are out.

**Fix.** That change is refused while the connector holds items.

**Test.** `TokensTest.aWindowGetsNoNewCreditsWhileItemsHoldTheOldOnes`.
