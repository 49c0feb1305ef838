# A repeat at a new leader denied what its call had done

**Found by** `AdminModelTest` at its first run, after a developer had suspected it from the code.

**How it showed.** The catalog's leader crashed after it had recorded a deploy. The next leader finished it, and answered the repeat with `changed: false`,
so `deploy` said "is unchanged" of a connector that it had just made. A move answered `moved: false`. By reading, `restore --abandon` did likewise.

**Cause.** The repeat compared the request with the present state, which its own first try had made.

**Fix.** The edit that begins the work notes that in the call's row, with the lines of a change's difference, and a repeat answers by the note (`Attempt`).
A leader of 0.4.0 skips the field and answers as before. Comparing the connector's stamp with the call's version was not enough: a move that only pins a connector raises it too.

**Tests.** `DeposedCallsTest` crashes the leader after each write of twelve kinds of call; its deploy, change and move failed without the fix. No test crashes a leader in
`restore --abandon` or `upgrade --finish`.

**Area:** all_or_nothing
