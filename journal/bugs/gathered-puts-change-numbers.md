# Gathered puts took each other's numbers

**Found by** an independent model tester of the clients. After Ctrl-C, a numbered asyncio writer lost about 10,000 records of 100,000 and doubled as many. A value that was too large did the same to one.

**Causes.** The network's thread skipped cancelled puts and numbered later ones, which were about to be cancelled too. A value that the library rejected failed only its own task.

**Fix.** A cancelled put holds its place until its own loop drops it. A rejected value stops a named asyncio writer, as in TypeScript.
Failing all puts behind a cancelled one was considered, but one `wait_for` would then fail unrelated callers.

**Tests.** `test_asyncio.py`, `gathered_puts_change_numbers`.
