# Early take erases running total

**Found by** an independent model tester of cuts, with `faults/faithful/early_take_erases_running_total.py`. A failing read emptied a running total, and later puts went nowhere.

**Cause.** With no item among the suspects, `Blame` fell back on the state's cell.

**Fix.** An atom's own state is never set aside: the flow is impossible, as for a constant. Such a step waits, and `why` names the error.

**Test.** `BlameTest` and `OwnStateTest`.
