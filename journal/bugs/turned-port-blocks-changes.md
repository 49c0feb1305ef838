# A turned port had every change refused

**What was wrong.** An output with a kept take was undeployed, and came back as an input. Each later change was refused, since the port "would go".

**Cause.** `Inheritance` asked whether the running connector has a port of that name, without the direction.

**Fix.** It asks for both. The old output's outcomes stay, as those of any port that is gone.

**How it was found.** By an independent model tester of changes. `AdminAnswersTest.aKeptTakeOfAPortThatHasTurnedStopsNoChange` and `turned_port_blocks_changes` show it.
