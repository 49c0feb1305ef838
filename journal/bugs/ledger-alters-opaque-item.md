# The TypeScript ledger altered opaque items

**Open.**

- **Found by** an independent model tester of the clients and connectors.
- **Promise.** The example appends each item exactly once, and the languages behave the same.
- **How it showed.** Bytes that are not UTF-8 were saved as U+FFFD. Java and Python saved them whole. Wrong in 2 runs of 2; the control passed.
- **Cause** (by reading). `keep-ledger.ts` writes `item.text()`, and then acknowledges the item.
- **Suggested fix.** Read and write the ledger as `latin1`, as the Java example does.
- **Script.** `faults/clients/ledger_alters_opaque_item.py`
