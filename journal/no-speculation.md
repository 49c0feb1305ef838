# Code that survives a fault

**Problem.** In the 2 s after a kill, a successor dropped 291 optimised methods, and ran them unoptimised while it had to catch up.

Servers now compile every branch, seen or not. Beside the old flags, on the same cores, a kill cost 1.6 s against 2.9, and a put 25.2 µs against 23.7.
