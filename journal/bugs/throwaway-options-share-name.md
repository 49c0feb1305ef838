# Java sessions that shared their throwaway options were one client

**Found by** an independent model tester of the clients (`faults/clients/throwaway_options_share_name.py`). Release 0.2.0 has it too.

**How it showed.** A program made `SessionOptions.throwaway().withWindow(16)` once, and opened two writers with it. Ten acknowledged puts of equal values gave five items. Two such readers took 16 items out of ten.

**Cause.** The name was drawn when the options were made. Both sessions numbered from 1, so the second one's operations were repeats.

**Fix.** Each session draws its name as it opens, as in Python and TypeScript.

**Cost.** The record has one more component, and its `client()` is not the name of such a session. The changelog has the step.

**Test.** `SessionTest.throwawaysThatShareTheirOptionsAreTwoClients` fails without the fix.
