# A change of leader let younger requests pass

**Found by** a model that read the journal for broken promises. `folded_order_and_blame` had shown it, and had been changed to read only once the leads were back.

**How it showed.** While a reader took items one by one, the far input of its merger was handed over. Two near puts passed older far ones (`faults/progress/handover_passes_older_writer.py --way far`).

**Cause.** Between two leaders, an unsaved request waited nowhere.

**Fix.** [Younger rivals wait for it](../absent-rivals.md).

**Still open.** [Three cases](../logical-time.md#where-the-order-is-not-kept). On three busy cores the script's far way still fails now and then.

**Test.** `RepeatOrderTest`.
