# An expression's error lost its cause once it had recurred often

**Found by** a model reviewer, from one failure of `SimulationTest.aSeedReplaysExactly`. The two runs had equal counters and different digests, so some frame had other bytes.

**How it showed.** After about 8,000 divisions by zero in one process, a refusal or a dead letter said ``the expression `10 / value` failed:`` and no more. An overflow did the same.

**Cause.** CEL passes on the message of Java's `ArithmeticException`. Where compiled code throws that often, the JVM throws a shared one with no message. Random connectors divide by zero,
and the reason travels in frames, so a seed differs if the compiler acts between its two runs. The failing run itself cannot be repeated, so that link is inferred.

**Wrong guesses.** Identity hashes in a set that is iterated, and weak references. Seven runs each of 200 seeds showed no difference.

**Fix.** `Expression` takes the words from CEL's error code if there are none (`ExpressionsTest.anErrorKeepsItsCauseHoweverOftenItRecurs`). A JVM flag would not have covered other ways of starting it.

**Area:** operations
