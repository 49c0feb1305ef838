# A stream of bad results stopped a `jobs`

**Area:** progress

A put is refused for a bad item only if its step could otherwise fire, so its round relies on the room at `result`. A keyed buffer did no work while a round relied on any of its ends.
Bad results from another shard came in rounds that overlapped, and so no job was leased for as long as they lasted. About 1 in 700 seeds of `sim/seeds mesh` met it.

The buffer's work only makes room at `result`, so it now goes on while a round relies on that room, unless that round may also take a job. `BadResultsTest` has the case.
