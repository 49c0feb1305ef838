# A printed repeat had another value than its put

- **Found by** an independent model tester of the clients, from reading the code. There is no script.
- **Cause.** Messages print control characters as escapes, which a shell does not undo. A value with a carriage return was so altered in the
  command that repeats its put.
- **Fix.** `Shell.quote` writes them with `printf`.
- **Cost.** None.
- **Test.** `ShellTest`.

**Area:** exactly_once
