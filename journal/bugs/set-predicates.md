# Three faults in the predicates of sets

**Found by** an independent model tester of the language, in compiled connectors.

| How it showed | Cause | Fix |
|---|---|---|
| `i : <1..3, 2>` made two channels for 2, which would double its items. | Each member of the list gave an assignment. | Each distinct member does. A `for` loop still runs once for each member. |
| `i : <0..3>, 6/i > 2, i != 0` was an error, though clauses may be in any order. | The first failing comparison ended the search. | It waits for the other clauses, and is an error only if they leave its values standing. |
| In `j = i + 1, (i : <1..2>)`, `j` saw an outer `i`. | Only a membership without brackets was solved first. | One in brackets is too. |

The same tester noted that a node of main's signature has no port of its own if a `#JAVA` service is on it. That stays: the service's port has the node's name.

**Tests.** `LanguageTest.setsYieldTheirAssignments` and `aMembershipInBracketsHidesAnOuterNameFromEarlierClauses`.
A row of that test listed 3 twice by chance, as `7/2` and `7%4`, and now has `7%5`.

**Area:** faithful
