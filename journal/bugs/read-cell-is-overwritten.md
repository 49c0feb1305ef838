# A rule that only read a cell's next content overwrote it

**Found by** an independent model tester of the language, in a compiled connector.

**How it showed.** `{a, b} b = $m'` gave `null`, and put that in the cell, though a cell with no equation keeps its content.

**Cause.** With two unknowns and one equation, the solver gave the output its default first, and then took the equation for the cell's.

**Fix.** Such an equation belongs to its left side. Deployed connectors keep their meaning.

**Test.** `RuleSolverTest.aCellThatAnEquationOnlyReadsKeepsItsContent`.

**Area:** faithful
