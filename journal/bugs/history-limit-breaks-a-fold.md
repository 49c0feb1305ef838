# A history that reaches its limit breaks a fold

- **Found by** the engine simulator, once it drew histories with `--max-bytes`.
- **Cause.** Before a put times out, the stopped puts ahead of it fire. Their steps filled the history, the port closed, and the fold no longer had the put that it then looked up.
- **Fix.** The fold looks again after those steps.
- **Test.** Seed 218 of `HistoryTest`.

**Area:** progress
