# A `;` pulled the next channel into a loop

**Found by** an independent model tester of the language (`faults/faithful/semicolon_extends_loop.py`).

**How it showed.** After `for i = 1..3 fifo<10>(in, party[i]);`, the channel on the next line was made three times, and its reader got each item three times.

**Cause.** Instances joined by `;` were one group in the grammar, and a group is the body of `for` and `if`.

**Fix.** `;` stands between groups. `*` and `+` still join instances into one, as operators do. Servers store flat connectors, so a deployed one keeps
its meaning until its file is deployed again. A file that used the loop's variable after the `;` is now refused.

**Test.** `LanguageTest.aSemicolonEndsABodyWithoutBraces`. In `DiagnosticsTest`, the error for a `;` before `}` now points at the `}`.
