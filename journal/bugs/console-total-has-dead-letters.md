# The console's total included dead letters

**Found by** an independent model tester of the console. The rows beneath the total left them out.

**Cause.** It summed all of `status`'s buffers.

**Fix.** It leaves out those of dead letters, which have their own card.

**Test.** `truth.test.js`.

**Area:** operations
