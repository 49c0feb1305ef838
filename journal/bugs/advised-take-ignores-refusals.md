# The command that `take --seq` printed doubled lines and missed others

**Open.**

- **Found by** an independent model tester of the clients and connectors.
- **Promise.** The printed command gets the items that could not be written.
- **How it showed.** Seqs 1 to 3 had been refused. A run from `--seq 1` wrote items 1 to 4 of 7 before its output failed. Its command, `--seq 5 --count 3`, wrote 2 to 4 again, and not 5 to 7. Wrong in 2 runs of 2; the control passed.
- **Cause** (by reading). `TakeStream.command` prints `seq + written` and a count of items, but refusals use up seqs too.
- **Suggested fix.** Print the seq after the last written item, and count the seqs from there to the end of the run.
- **Script.** `faults/exactly_once/advised_take_ignores_refusals.py`
